# Kafka offsets that went back undid an erasure

A number was erased after its group had committed past its last record. It came back with all its contacts when the broker lost the last commits. It also came back when an operator followed the source's own advice, and reset a whole topic because one partition had dropped messages.

**Found by** a tester, on real processes.

**Cause.** Every message after the slices that an offset names was taken for new, so the list of erasures was never asked.

**Fix.** The advice names only the partitions that lost messages. An offset without the cluster's name was set by hand, so all that its partition then holds [is checked against the erasures](replay-that-was-read-differently-undid-an-erasure.md#the-other-ways-to-a-new-stamp).

**Still open.** A lost commit leaves no trace. We let a source with an operator's token check every backlog, which kept the number erased on real processes. But a tester then showed that a plain restart lost calls which were made after an erasure and had slow timestamps, so that was taken back. Kafka's usual three copies of the offsets make such a loss rare.

The check goes by the messages' timestamps, and a reset wipes [what was known of a fast clock](fast-clock-undoes-an-erasure.md). So a call that is dated after the erasure by mistake still comes back, and a later one that is dated before it is left out.

**Tests.** `PollLoopTest.anOffsetThatWasResetByHandUndoesNoErasure` and the two after it, which are marked `@KnownBug`.

**Cost.** After a reset, a source needs an operator's token if anybody has been erased since those messages. It then makes a request for each thousand numbers in its backlog.
