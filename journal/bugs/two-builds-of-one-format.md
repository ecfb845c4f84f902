# Two builds of format 5 could not be upgraded one node at a time

After the first node was upgraded from `788a1919` to `789b7753`, it and the others called each other out of reach. T stood still until every node had been upgraded.
With several lanes at a site, look-ups then denied batches that had been acknowledged before, and their resends got new stamps. Counts stayed exact.

**Found by** a tester, on real processes.

**Cause.** One commit added a field to `PackedReport`, and another changed `BatchId.laneOf`. Neither raised `Build.FORMAT`, and no test asked for that.

**Fix.** The format was raised, so these builds refuse to run beside the present one. The golden values in the tests, which include `PackedReport` and `laneOf`, are pinned to the format's number.

**What is left.** A data folder does not say which build of format 5 wrote it. Whoever upgrades from one before `df80252c` must first settle every batch whose outcome is unknown, as the [changelog](../../CHANGELOG.md) says.
A message or file without a golden value is not pinned.

**Test.** `FormatPinTest`, and the ingest module's `GoldenBytesTest.theLanesOfManyBatches`.
