# A table's deleted rows and a half-copied file were saved

An Iceberg table's folder, or one day's folder of a Delta table, saved rows that had been deleted, so an erased number could return. A folder with `b.csv.filepart` in it saved a number without its last digit. Both exited with 0.

**Found by** two testers, on real processes.

**Cause.** The search for a table's log went only downward and did not know Iceberg, and only Spark's marks counted as unfinished.

**Fix.** `UnsettledFiles` looks in every folder above each Parquet file, also one that was named by itself, as a shell's pattern does. It knows the endings that copying tools use. Both checks come before anything is sent.

The first version also refused Dask's finished files, which are called `0.part`, and a folder with a hidden `.tmp` file. A tester found both.

**Tests.** `OrdinaryFilesTest.aFileOfATableWithALogIsRefusedFromAnyOfItsFolders`, and the one after it.

**Cost.** A whole file with such a name must be renamed. A tool that copies in place under the final name still shows only by [its last line](cut-file-gave-a-false-number.md).
