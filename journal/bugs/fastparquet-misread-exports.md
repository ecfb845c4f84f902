# pandas with fastparquet misread a Parquet export

It gave 4,097 false rows among 8,166 edges, without an error. PyArrow read the same file rightly.

**Found by** a tester, on real processes.

**Cause.** Version 2 of the writer stores distinct numbers as differences, and fastparquet decodes wide ones wrongly.

**Fix.** Exports use version 1, which stores them plainly.

**Test.** `ExportCommandTest` checks the encodings.

**Cost.** The tester's small files became 1.2 and 1.9 times as large.
