# The Kafka source committed past messages that it never sent

A broker lost the end of a partition while the source was down, and gave those offsets to new messages. The source came back, committed past them with a lag of 0, and sent only 100 of 300. An unclean election does the same, and so does a move to a mirror, which copies an offset's metadata unchanged.

**Found by** two testers, on real processes with a real broker.

**Cause.** A slice in the offset's metadata was known only by its offsets. If its bundle's name was taken at the site, whatever now lay at those offsets counted as saved. Reading showed two more faults. A source waited for the log to reach the old slice's end, for ever on a quiet partition, and without a bound on memory in a mirror. And a source's first commit dropped the offset's leader epoch, by which Kafka notices a cut before that offset.

**Fix.** The metadata has the number of each slice's messages, and a checksum of their offsets, timestamps and values. `Partition` compares them before anything is replayed, so no path after it can trust the wrong messages. If they differ, if there are too many, or if the log stays short for 5 s, the partition's slices are dropped and its messages go under new names. The epoch is kept.

| Option that was not taken | Why |
|---|---|
| A checksum for every slice | One partition has 500 unconfirmed slices, and only about 190 would fit in Kafka's 4 kB. The source would stand still for most of every 10 s. The checksums add up instead, so that 16 cover any list |
| Compare leader epochs | A mirror has its own, and not every broker gives them |
| Stop, and ask for a reset | The reset sends the same messages under new names, only later |

**Test.** `PollLoopTest.newMessagesAtTheOffsetsOfLostOnesAreSentUnderNewNames`, and the five tests after it. On real processes, the lost tail now loses none of the new messages.

**Cost.** Old messages that survive beside changed ones get a new stamp, also after a mere compaction. At first that could bring an erased number back, which was [mended later](replay-that-was-read-differently-undid-an-erasure.md#the-other-ways-to-a-new-stamp). A source of an earlier release cannot read the new metadata, so a group's sources are upgraded together. Slices that such a source has left have no checksum, and are trusted once.

**Since.** [The cluster keeps the offsets](../kafka-offsets.md), which has replaced this fix. `ReplayTest` has the cases.
