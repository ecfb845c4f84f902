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

## After a restore

A backup had neither the offsets nor the list of erasures. After a restore, the group is reset to some time before the backup. The messages between that time and the backup's watermark brought back numbers that were erased before the watermark, until `tercet erase --again --since 0` was run.

A backup now has the list. The restored cluster keeps those pages apart from its own list, in `InheritedErasures`, and `GET /v1/erasures/among` begins with them. So the source did not change, since it already checked the whole backlog of a cluster without offsets. The next backup takes both kinds of pages. Each has its own salt, and a restore keeps the newest 512.

| Option | What came of it |
|---|---|
| Put the offsets at the watermark into the backup | Not built. The lanes would have to keep their recent history, and a new group or a further reset would still need the list |
| Let the restored cluster's own list begin as a copy, with the same salt | This was the first guess, and was dropped on reading what else uses the list. Old orders would be reported as overdue while the lanes are "not known yet". And only the salt keeps `tercet erasures --out` from adding a drill's erasures to the real cluster's file, from which `erase --again` would carry them out |
| Keep only the orders that were done by the watermark | Not needed, since only replays read these pages, and a replay should not undo a later erasure either |

A backup from before format 11 cannot know, nor can one whose command could not read the list. The restore then says to run `erase --again --since 0`. The restored cluster keeps an empty page that is marked as incomplete, so a restore of its own backups says so too.

The list is the last thing that a backup reads, and at first that was all. But if the node that took an erasure dies, the lane's leader lists it only 5 s later. A short backup then had it in the graph and not in the list, which a test showed. A backup already asks every lane for its batches, so a lane now answers only once its erasures through the watermark are listed. A lane that is failing over is asked again for 5 s. If it still cannot answer, the backup's list is marked as incomplete.

**Tests.** `ReplayTest`; `RestoreTest`, for two restores in a row, for an erasure whose node dies, and for backups without the list; and `KafkaSourceTest` with a real broker and clusters, in which `anErasureFromBeforeABackupIsNotUndoneAfterItsRestore` backs up and restores.

**Cost.** Once anybody has been erased, a source needs an operator's token for a new topic's backlog and for a replay. Calls that an erased number has truly made since then go to the dead letters if they are among those messages. The source makes a request for each thousand numbers in them. A backup now holds the hashes of erased numbers, from which the numbers can be worked out.
