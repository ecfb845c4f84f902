# Kafka offsets that went back undid an erasure

A number was erased after its group had committed past its last record. It came back with all its contacts when the broker lost the last commits. It also came back when an operator followed the source's own advice, and reset a whole topic because one partition had dropped messages.

**Found by** a tester, on real processes.

**Cause.** Every message after the slices that an offset names was taken for new, so the list of erasures was never asked.

**Fix.** The advice names only the partitions that lost messages. An offset without the cluster's name was set by hand, so all that its partition then holds [is checked against the erasures](replay-that-was-read-differently-undid-an-erasure.md#the-other-ways-to-a-new-stamp). A source with an operator's token does that for every partition that it takes over, which covers lost commits and new groups too.

**Still open.** A lost commit leaves no trace, and no other token may ask who was erased. Such a source could only stop at every start at which somebody has been erased since its oldest unread message, and we did not make it. Kafka's usual three copies of the offsets make such a loss rare.

The check goes by the messages' timestamps, and a reset wipes [what was known of a fast clock](fast-clock-undoes-an-erasure.md). So a call that is dated after the erasure by mistake still comes back, and a later one that is dated before it is left out.

**Tests.** `PollLoopTest.anOffsetThatWasResetByHandUndoesNoErasure` and the two after it, of which the last is marked `@KnownBug`.

**Cost.** After a reset, a source needs an operator's token if anybody has been erased since those messages. A source with that token needs a quorum to start, and leaves a line in the audit log. If somebody has been erased since its backlog began, it makes a request for each thousand numbers in it.
