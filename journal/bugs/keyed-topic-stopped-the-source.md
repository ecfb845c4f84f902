# A topic that was 95% good stopped the Kafka source at every start

A topic of 48 partitions was keyed by the caller, so all calls from `anonymous` shared one partition. On a backlog the source ended with `bad_record`, and each restart did too.

**Found by** a tester, on real processes with a real broker.

**Cause.** Messages were judged in the order of fetching, which gives thousands of one partition's together.

**Fix.** Each partition has a lead of its own, and the topic's is their sum. A doubt stops the source only if the partitions in which bad messages lead hold at least half of the topic's messages. Otherwise it passes after 5 s. Judging a whole poll would not have done, since a poll, or a source, may have only that partition.

**Tests.** `PollLoopTest.aKeyThatGathersTheFewBadMessagesInOnePartitionDoesNotStopTheSource`, and the one after it.

**Cost.** A wrong option that spoils only most messages is noticed later, if half of the topic cannot be fetched in 5 s or other sources read it. Those messages are then among the dead letters.
