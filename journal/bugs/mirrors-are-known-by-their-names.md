# The Kafka source knows a mirror only by its commit or its name

**This bug is open.** It errs in both directions.

- Two sites have Kafka clusters of their own, each with a topic `calls`. One site's source first starts or is reset while the other's is stopped, and a number is erased meanwhile. The stopped source then needs a token that checks erasures, and puts that number's later calls in its backlog among the dead letters.
- A source fails over to a mirror whose topic has an unrelated name, and later returns to the commit that it had left. It saves again what it read at the mirror, and so can undo an erasure.

**Found by** a tester who read [the fix for mirrors](more-replays-undid-erasures.md), and by its author. Both were shown only in unit tests.

**Cause.** Nothing in a mirrored message says where it came from. If no commit is copied, the cluster sees the same in both cases: one topic falls silent, and another is begun.

**What was tried.** Topics of one Kafka cluster are no longer suspected. Suspecting only the same site's topics would end the first case, but would undo erasures after a failover to another site's mirror. Suspecting every topic would end the second, and make the first common. [The design](../kafka-replays.md#may-this-message-be-a-repeat) has the other options. An operator could name a topic's mirrors, which is not built.

**Tests.** `ReplayTest.norIsAnotherSitesOwnTopicOfTheSameName` and `aMirrorUnderAnUnrelatedNameUndoesNoErasure` are expected to fail.
