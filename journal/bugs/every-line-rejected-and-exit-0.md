# A job that rejected every line exited with 0

A spreadsheet had written every number with `.0`. With `--rejects`, all 4,950 lines were set aside, nothing was saved, and a scheduler saw a success.

**Found by** a review of what the documents admit, and then seen on real processes.

**Cause.** The exit code did not depend on the number of rejected lines.

**Fix.** The command fails if any one file had no good line, or if most of its lines, and at least 100, were rejected. It first saves the good lines of all files.
Fewer bad lines are what the user asked to have set aside, and are counted on screen.

**Test.** `IngestCommandTest.aFileThatIsMostlyRejectedFailsTheJobAfterTheGoodLinesAreSaved`.
