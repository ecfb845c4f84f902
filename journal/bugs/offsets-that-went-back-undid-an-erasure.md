# Kafka offsets that went back undid an erasure

A number was erased after its group had committed past its last record. It came back with all its contacts when the broker lost the last commits. It also came back when an operator followed the source's own advice, and reset a whole topic because one partition had dropped messages.

**Found by** a tester, on real processes.

**Cause.** Every message after the slices that an offset names was taken for new, so the list of erasures was never asked.

**Fix.** The advice names only the partitions that lost messages. `LostPlaces` finds the partitions whose offsets do not say what was sent: those of a new group, those that were set by hand and so lack the cluster's name, and those that have gone back since this source last saw them. All that they hold at that moment [is checked against the erasures](replay-that-was-read-differently-undid-an-erasure.md#the-other-ways-to-a-new-stamp).

The rule is the same for every message that may have been saved before. If one of its numbers has been erased since the earliest time at which that can have happened, those records are left out, and the message goes to the dead letters. A partition without an offset counts as a new group's only if its topic has no other offsets, or if those say so. Every commit does, until each partition with such a backlog has an offset of its own.

A tester found two faults in our first version, on real processes. Every partition without an offset was suspected, so a producer's token stopped after an upgrade or when partitions were added. And a crash at the end of a backlog undid an erasure: the replay left out some of a slice's records, so the rest got a new stamp. The whole of such a slice is now checked. A reviewer then saw that a new group's source could finish one partition and end before it had fetched another, which was then not checked. That is why the commits name such partitions. They also say how many partitions have offsets, since the tester showed the same after `--delete-offsets` for one of them.

| Attempt | What came of it |
|---|---|
| Leave out the records whose timestamps are before the erasure | A tester showed that it dropped later calls from a slow clock without a word. With a fast clock it still undid the erasure, since a reset wipes [what was known of that clock](fast-clock-undoes-an-erasure.md) |
| Check every backlog if the token is an operator's | It covered lost commits, but a plain restart then lost calls. With dead letters it would lose none, but every restart would keep true calls out of the count |
| Stop at the first such message | Not built. One erased number would hold up a whole partition, and nobody could tell the source which of its calls to take |

## The cluster keeps the offsets

That left the brokers losing commits once every source that saw them had ended. The offsets were then, byte for byte, those of a plain restart. So [the cluster now keeps them with the batches](../kafka-offsets.md), and `LostPlaces` is gone. The check against the erasures stays, for replays that an operator asks for.

The first version checked nothing where neither the cluster nor the brokers had an offset, so that a new topic's calls would all count. A tester showed on real processes that a new group then brought back a number whose calls a source of format 10 had saved. A partition without an offset is now checked, unless it was added to a topic in which the cluster already had one.

**Still open.** A backup has neither the offsets nor the list of erasures. After a restore, the group is reset to some time before the backup. The messages between that time and the backup's watermark bring back numbers that were erased before the watermark, until `tercet erase --again --since 0` is run. The cure is to put the offsets at the watermark into the backup, which needs the lanes to keep their recent history.

**Tests.** `ReplayTest`, in which `anErasureFromBeforeABackupIsNotUndoneAfterItsRestore` is marked `@KnownBug`, and `KafkaSourceTest` with a real broker and cluster.

**Cost.** Once anybody has been erased, a source needs an operator's token for a new topic's backlog and for a replay. Calls that an erased number has truly made since then go to the dead letters if they are among those messages. The source makes a request for each thousand numbers in them.
