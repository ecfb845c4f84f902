# Text from a file reached a spreadsheet as a formula

A caller field of `=1+1` began a cell of the rejects, and a name did so in `--per-vertex`. Everybody could read the rejects.

**Found by** a tester, on real processes.

**Cause.** Cells were quoted for CSV, which does not keep a spreadsheet from running them.

**Fix.** Such a cell gets an apostrophe before it, and a new file of rejects is for its owner alone.

**Test.** `SavedFilesTest.noTextOfAFileReachesASpreadsheetAsAFormula`.

**Cost.** A program that reads rejected lines must drop that apostrophe.
