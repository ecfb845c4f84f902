# `ingest --wait` saved a file and did not say so

With a producer's token, or while a site was down, `tercet ingest --wait` saved every record and then printed only why it could not get the count. It looked as if nothing had gone in.

**Found by** a tester, on real processes.

**Cause.** The wait came after the code that reports a failed ingest, and before the result was printed.

**Fix.** Its error now gives the number of records and their stamp, and says not to send them again. The exit code is still that of the wait's failure.

**Test.** `IngestCommandTest.aWaitThatFailsSaysThatTheRecordsAreSaved`.
