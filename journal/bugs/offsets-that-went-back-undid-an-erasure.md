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

**Still open.** If the brokers lose commits and every source that saw them has ended, the offsets are, byte for byte, those of a plain restart. So are they if a partition's offset is deleted, and no other partition has been committed since it and all lower ones had offsets. The cluster cannot say more, since it forgets its receipts within two hours and does not know their partitions. Kafka's usual three copies of the offsets make such a loss rare.

**Tests.** `PollLoopTest.anOffsetThatWasResetByHandUndoesNoErasureWhateverTheProducersClock` and those after it, of which `norDoThoseThatTheyLoseWhileItIsDown` is marked `@KnownBug`. With a real broker and a real cluster, a reset and a new group each left the number erased though its timestamps were two minutes ahead. Later calls with slow timestamps were in the dead letters after a reset, and were counted after a plain restart.

**Cost.** Once anybody has been erased, a source needs an operator's token for a new group's backlog and after a reset. Calls that an erased number has truly made since then go to the dead letters if they are in that backlog. The source makes a request for each thousand numbers in its backlog.
