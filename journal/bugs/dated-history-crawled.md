# A dated replay of a topic's history all but stood still

A Kafka source with `--time-field` replayed 30 days of a quiet topic. It sent a batch for each message, and soon only one at a time.

**Found by** a tester, on real processes with a real broker.

**Cause.** Every minute was a batch, even on days whose minutes the cluster does not keep. And whether a slice went as a bundle depended on the slice before it. So the first one, with thousands of minutes, sent its batches one after another, and all later slices waited for it.

**Fix.** Old calls go in a batch for each day, by the rule that `ingest` has for files. The days follow from the time at which the slice was cut, so a replay cuts the same batches. A slice with several minutes always goes as a bundle.

**Test.** `PollLoopTest.oldCallsOfOnePartitionGoInABundleWithABatchForEachDay`.

**Cost.** Each lone slice's messages are looked through once more. The calls of the last three days or so still take a batch for each minute of each slice.
