# Unsigned ids in Parquet were read as negative numbers

`tercet count` named the vertex 3000000001 of a `UINT32` column as a negative number. Beside a column of `INT64` it was two vertices, so the count was wrong.

**Found by** a tester, on real processes.

**Cause.** The library gives an unsigned column's bits in Java's signed types.

**Fix.** `ParquetRows` widens the values of each column whose type is unsigned.

**Test.** `SavedFilesTest.anOrdinaryFileGivesItsRightValue`, with a file from PyArrow that has all four widths.

**Cost.** Each value costs a look-up in a small set, which was not timed.
