# The Kafka source skipped the start of a topic that was created again

While the source waited for Tercet, its topic was deleted, created again, and given 3,000 messages. The source went on at its old position, 1,001, and committed the end. The first 1,001 messages never reached the cluster.

**Found by** a tester, on real processes with a real broker.

**Cause.** Kafka's consumer knows a partition by its name, and keeps its position. The source noticed a loss only if the new topic was too short for that position.

**Fix.** The source notes each topic's id, and asks for it again before every commit (`TopicIds`). Nothing is sent before a commit. If the id has changed, it stops with `history_gone`, since whatever the old topic had after the last commit is gone.
It has then committed nothing to the new topic, so its next start reads that from the beginning.

If the topic is replaced between a check and the arrival of its commit, the source still stops, at its next check. The offsets must then be reset, as its message says. Brokers before Kafka 2.8 give no ids.

**Test.** `PollLoopTest.noOldPositionIsCommittedToATopicThatWasCreatedAgain`.

**Cost.** Each commit waits for one more question to the brokers about each of its topics, on a connection of its own.

**Since.** [The cluster keeps the offsets](../kafka-offsets.md), which has replaced this fix but for the check of the topic's id. Brokers without ids are refused. `ReplayTest` has the cases.
