# A Kafka producer's fast clock let a replay undo an erasure

A source saved a number's calls and crashed, the number was erased, and a source at another site took over. With the messages' timestamps two minutes ahead, all the calls came back.

**Found by** a tester, on real processes, who attacked [the fix for such replays](replay-that-was-read-differently-undid-an-erasure.md).

**Cause.** An erasure was compared with the message's timestamp alone, though the two come from different clocks.

**Fix.** [Timestamps no longer decide anything](offsets-that-went-back-undid-an-erasure.md). An erasure is compared with the time at which the slice was cut, which is the cluster's own. The offset has room for that only to within a minute, so a message in doubt goes to the dead letters.

**The first fix** noted how far a slice's timestamps were ahead of the cluster's time, committed that lead with the offset, and dated a replay's messages back by it. A reset wiped the lead, and it did nothing for a slow clock, whose later calls were dropped.

**Test.** `PollLoopTest.aProducersFastClockUndoesNoErasure`.

**Cost.** Such a replay also sets aside the calls that an erased number made after its erasure.
