# A loss of power could leave a short export under its final name

**Found by** a code review.

**Cause.** `tercet export` renamed its file without syncing it. The exported list of erasures was synced, but its new name was not.

**Fix.** Both sync the file, rename it, and sync its folder before they report success.

**Test.** `ExportCommandTest.theFileIsSyncedBeforeItGetsItsNameAndItsFolderAfterwards`.
