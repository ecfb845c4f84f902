# A resumed watch named a watermark that T had not reached

While T was frozen, `tercet watch --after STAMP` was given a batch's stamp, which was above T. It printed that stamp as the frozen T, and stored it as the highest T seen.
Every later `tercet count` then waited for it and failed. A mistyped stamp did the same on a healthy cluster.

**Found by** a tester, on real processes.

**Cause.** Both the node and the Java client took the id to resume after for a watermark, though it is only the caller's word.

**Fix.** A `frozen` event names only a T that was reached. A local watch cannot tell a false id from a true one that it has not heard of, so it waits for that id, as for `min_watermark`.

**Test.** `WatchTest.doesNotNameALastEventIdThatTHasNotReached` and `TercetClientTest.aWatchDoesNotShowTheStampThatItWasToResumeAfterAsAWatermark`.
