# Two clusters each got half of a Kafka topic

Production and staging read one topic, each with a `group.id` of its own in `--kafka-config`. Production got 5,000 of 10,000 records, and neither source said anything.

**Found by** a tester, on real processes.

**Cause.** The default of `--group` overrode the file, so both sources joined one group and shared its partitions. Two sources that left the group at its default did the same,
and a restored cluster's source went on from offsets that only the lost cluster had earned.

**Fix.** A default no longer overrides the file. Every offset is committed with the cluster's name. A source looks at all of the group's offsets whenever it gets partitions, and every 10 s, and stops if one has another name.
Offsets without a name, from an earlier release or set by hand, are accepted. Every role may now ask `/v1/cluster` for the name.

A group that had had no message still had no name, so a stray source could join it and take a share of the first messages. An idle source now commits one offset, unmoved, within 20 s of its start.

**Test.** `MessagesTest.theDefaultGroupDoesNotOverrideTheOneInKafkasProperties`, `PollLoopTest.aGroupThatHasFedAnotherClusterIsRefusedUntilItsOffsetsAreSetByHand`, `aStraySourceIsRefusedEvenIfTheGroupHasHadNoMessageYet` and `aPartitionThatComesFromAnotherClustersSourceIsNotCommitted`.

**Cost.** A source whose file names a group now uses that group, and so reads the topic again from its start. If two clusters' sources begin in a new group within seconds of each other, both may stop. Each then needs a new group, which reads the topic from its start.
