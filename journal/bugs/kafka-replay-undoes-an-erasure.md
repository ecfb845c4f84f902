# A replay from Kafka brought an erased number back

A source crashed, or lost a partition, after Tercet had acknowledged some messages and before their offsets were committed. They were read again and got a new stamp.
If one of their numbers had been erased in between, it was back, with those records' edges.

**Found by** a tester, by reading the code.

**Cause.** Batches were cut by timing and mixed partitions, so a replay could not have the names of the first sending.

**Fix.** A batch now holds one partition's messages. Its name and its last offset are committed to Kafka, in the offset's metadata, before it is sent. Whoever reads those messages again cuts the same batch and sends it under the same name.
A batch that is too costly goes in halves, and an empty batch takes its name first, so that a replay cannot save it whole. If the site has [forgotten](forgotten-batch-is-denied.md) the batch by the time of the replay, the source [leaves out the numbers that were erased since](replay-that-was-read-differently-undid-an-erasure.md#the-other-ways-to-a-new-stamp).

A record that is first read after the erasure is no replay, and counts as any later record does.

**Test.** `PollLoopTest.aReplayAfterACrashIsCutAndNamedAsTheFirstSendingWas` and `nothingIsSentUntilItsNameIsCommitted`, and the tests of replays in `ClusterDestinationTest`.

**Cost.** Each batch waits for a commit, and nothing is sent while the group's coordinator is down. A source sends at most 50 small batches a second, so with 100 quiet partitions a message may wait for 2 s.

**Since.** [The cluster keeps the offsets](../kafka-offsets.md), which has replaced this fix. `ReplayTest` has the cases.
