# A batch with another request behind it was saved after its denial

A producer sent several requests on one connection without waiting for the replies, and closed it. Over 5 s later a look-up said 404. The node then read the batch, and saved it.

**Found by** a tester, on real processes. With a paused node it happened every time that the batch and what followed it came to over 64 kB.

**Cause.** [The earlier fix](saved-after-its-denial.md) refused a named batch if the node saw that the connection had ended. But that end lies behind all unread bytes, and the node took such bytes for a client that is still there.

A code review found a second gap. The time that a batch had used was passed on as a number, so a pause just after that was worked out did not count, and the batch woke with its 5 s unspent. This was shown only on the simulated runtime.

**Fix.** A named batch is saved only if the node has read the connection empty and found it open. Its time is now measured from that reading, wherever a pause falls.
So it is stamped within 5 s of a moment at which its connection was open, or never. That also holds while it waits at a lane's leader that has read it itself.

A node cannot see a close that has not reached it. A request that a proxy or a broken network delivers late, ahead of its close, looks like a resend and is saved like one.

**Test.** `IngestTest.norIfItWasSentAheadAmongOtherRequests` and `DeniedBatchTest.aPauseOnTheWayToTheLaneGivesABatchNoMoreTime`.

**Cost.** A producer that sends a request behind a named batch, before that batch's reply, may get a 400 for the batch. HTTP advises against this after a POST, and our clients never do it. A stray empty line after the body, which HTTP forbids, can get the same 400.
