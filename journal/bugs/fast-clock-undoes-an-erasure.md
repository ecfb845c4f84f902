# A Kafka producer's fast clock let a replay undo an erasure

A source saved a number's calls and crashed, the number was erased, and a source at another site took over. With the messages' timestamps two minutes ahead, all the calls came back.

**Found by** a tester, on real processes, who attacked [the fix for such replays](replay-that-was-read-differently-undid-an-erasure.md).

**Cause.** An erasure was compared with the message's timestamp alone, though the two come from different clocks.

**Fix.** No message is written after it is read. When the source cuts a slice, it notes how far the timestamps are ahead of the cluster's time, and commits that `ClockLead` with the offset. A replay dates its messages back by that much, but never to before the lead was first seen. Slices are now dated by the cluster's time too, so the source's own clock no longer matters.

| Option that was not taken | Why |
|---|---|
| The stamp by which the slice was saved | A slice whose acknowledgement was not committed has none, and nor have the messages that a compaction has left |
| The time at which the slice was cut | The offset has room for it only to within a minute, so later calls of an erased number would be dropped even with right clocks |

**Test.** `PollLoopTest.norDoesOneWhoseProducersClockIsAhead`.

**Cost.** A partition has one lead, whatever its producers. If only some of their clocks are fast, such a replay can also leave out a call that an erased number made within that lead after its erasure.
