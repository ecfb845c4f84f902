# Parquet from fastparquet was refused

`ingest` and `count` failed with "leftover bytes: 8" on a file that the release before had read.

**Found by** a tester, on real processes.

**Cause.** That writer pads each page, which Hardwood 1.1.0 refuses. We had moved to it for [a hang](jdk-on-which-parquet-hangs.md) on JDKs that the launcher refuses anyway.

**Fix.** Hardwood is back at 1.0.1.

**Test.** `SavedFilesTest` has such a file.

**Cost.** The JDK's floor is now the only guard against that hang.
