# Some Parquet files crashed the ingest

`tercet ingest` ended with a stack trace if a nested field had the name of one of the two columns, or if a column's name had a dot.
At a damaged page it gave an error without the file's name. In both cases it did not say how many records were acknowledged, nor that a batch was in doubt.

**Found by** a tester. It was shown with the real command, against a stand-in for a node.

**Cause.** The library that reads Parquet takes a name for the first field of that name at any depth, and a dot for a step into a group.
It also fails with unchecked exceptions, and the command reported its progress only for the kinds of failure that it expected.

**Fix.** If a name is ambiguous, all columns are read, and the two are taken from the top level. Any failure of the library names the file, and any failure at all reports what was acknowledged or is in doubt.

**Test.** `IngestFilesTest.aParquetColumnIsNotMistakenForANestedFieldOfTheSameName` and `IngestCommandTest.aDamagedParquetFileIsNamedAndDoesNotHideWhatWasSentBeforeIt`.

**Cost.** A file with such names is read more slowly than one without.
