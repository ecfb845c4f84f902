# The Kafka source's abandoned attempt brought an erased number back

A node was paused for 5 s. The source sent its batch to another node, and an operator erased one of the batch's numbers. The first node woke, read the abandoned request,
and saved it again with a stamp after the erasure.

**Found by** a tester, on real processes.

**Cause.** The source's batches had no name, so a retry was a second batch. Besides, a commit that failed was never tried again, so a quiet partition could be replayed much later.

**Fix.** Each run names its batches, as the Java producer does. A failed commit is repeated. [A replay after a crash](kafka-replay-undoes-an-erasure.md) needed more.

**Test.** `ClusterDestinationTest.aRetryIsNotSavedAsASecondBatch` and `PollLoopTest.aCommitThatFailedIsTriedAgainWithoutANewMessage`.

**Cost.** The lanes keep a receipt for each of the source's batches.

**Since.** [The cluster keeps the offsets](../kafka-offsets.md), which has replaced this fix. `ReplayTest` has the cases.
