# A Kafka producer's fast clock lets a replay undo an erasure

**This bug is open.** A source saved a number's calls and crashed, the number was erased, and a source at another site took over. With the messages' timestamps two minutes ahead, all the calls came back.

**Found by** a tester, on real processes, who attacked [the fix for such replays](replay-that-was-read-differently-undid-an-erasure.md).

**Cause.** `Message.Good.recordsLeftBy` and `Delivery.erasedAmong` compare an erasure with the message's timestamp alone.

**What is left to try.** The offset's metadata says by when the slice was saved, and no message in it can be younger. Nothing has been tried yet.
From reading, a batch that a running source or Java's `Producer` retries for over two hours outlives its receipt, and could undo an erasure too. That has not been reproduced.

**Test.** `PollLoopTest.norDoesOneWhoseProducersClockIsAhead`, which is marked `@KnownBug`.
