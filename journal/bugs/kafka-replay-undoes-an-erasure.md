# A replay from Kafka can bring an erased number back

A source crashes, or loses a partition, after Tercet has acknowledged some messages and before their offsets are committed. They are read again and get a new stamp.
If one of their numbers was erased in between, it is back, with those records' edges. Erasing it again mends that.

**Found by** a tester, by reading the code. It has not been seen on real processes.

**Cause.** Batches are cut by timing and mix partitions, so a replay cannot have the names of the first sending.

**Still open.** Naming each run's batches has ended [the same fault for retries](kafka-retry-undid-an-erasure.md), and repeating failed commits has made the window shorter.
To close it, the bounds of each batch would have to be committed to Kafka before it is sent. That was not tried. A record that is simply late in the topic has the same effect, and no naming would help there.

**Test.** `ClusterDestinationTest.aReplayAfterACrashIsNotSavedAsASecondBatch`, which is expected to fail.
