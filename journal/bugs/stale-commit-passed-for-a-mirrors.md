# A deleted topic's commit passed for a mirror's

A topic was deleted while the broker that coordinates the group was down, and was created again. The source skipped its first 50 messages, which was the old topic's offset.

**Found by** a tester, on real processes with a real broker.

**Cause.** Kafka had kept the commit. It named another topic's id, just as one that a mirror has translated does.

**Fix.** A commit names its Kafka cluster. One from the same cluster for another topic counts as none. Always beginning at the log's start would have been simpler, but a move to a mirror would then read days of messages again.

**Test.** `ReplayTest.aCommitThatOutlivesItsTopicIsNoMirrors`.

**Cost.** One more request to the brokers every 10 s. A commit of the release before names no Kafka cluster, and is still taken for a mirror's.
