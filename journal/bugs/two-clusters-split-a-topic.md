# Two clusters each got half of a Kafka topic

Production and staging read one topic, each with a `group.id` of its own in `--kafka-config`. Production got 5,000 of 10,000 records, and neither source said anything.

**Found by** a tester, on real processes.

**Cause.** The default of `--group` overrode the file, so both sources joined one group and shared its partitions. Two sources that left the group at its default did the same,
and a restored cluster's source went on from offsets that only the lost cluster had earned.

**Fix.** A default no longer overrides the file. Every offset is committed with the cluster's name. A source looks at all of the group's offsets whenever it gets partitions, and every 10 s, and stops if one has another name.
Offsets without a name, from an earlier release or set by hand, are accepted. Every role may now ask `/v1/cluster` for the name.

**Test.** `MessagesTest.theDefaultGroupDoesNotOverrideTheOneInKafkasProperties`, `PollLoopTest.aGroupThatHasFedAnotherClusterIsRefusedUntilItsOffsetsAreSetByHand` and `aPartitionThatComesFromAnotherClustersSourceIsNotCommitted`.

**Cost.** A source whose file names a group now uses that group, and so reads the topic again from its start. A stray source stops the rightful one too, whose cluster then lacks records.
