# A batch with another request behind it was saved after its denial

A producer sent several requests on one connection without waiting for the replies, and closed it. Over 5 s later a look-up said 404. The node then read the batch, and saved it.

**Found by** a tester, on real processes. With a paused node it happened every time that the batch and what followed it came to over 64 kB.

**Cause.** [The earlier fix](saved-after-its-denial.md) refused a named batch if the node saw that the connection had ended. But that end lies behind all unread bytes, and the node took such bytes for a client that is still there.

A code review found a second gap. The time that a batch had used was passed on as a number, so a pause just after that was worked out did not count, and the batch woke with its 5 s unspent. This was shown only on the simulated runtime.

**Fix.** A named batch is saved only if the node has read the connection empty and found it open. Its time is now measured from that reading, wherever a pause falls.
So it is stamped within 5 s of a moment at which its connection was open, or never. That also holds while it waits at a lane's leader that has read it itself.

A node cannot see a close that has not reached it. A request that a proxy or a broken network delivers late, ahead of its close, looks like a resend. So the request itself must say when it is too late.

**The fix for delayed requests.** A batch may have `not_after`, which the lane's leader compares with the stamp in the same turn in which it appends. A 404 has `through`, the lane's last confirmed seal.
No clock is trusted: every batch of a sealed epoch has its receipt before the seal is confirmed, and every later leader, stand-ins included, begins after that seal. A wrong clock only decides which attempts are refused.
Before it says `too_late`, a leader waits for one more confirmed record, since a deposed one would otherwise say so about a batch that its successor has saved.

Our clients set `not_after` a little beyond their own timeout. They follow the cluster's time from its stamps, and ask status for it after a `too_late`.
Two other ways were rejected. With the client's own clock alone, one that is behind would have every batch refused. Keeping each denial for ever would make a look-up a write, and would keep out honest resends.

**Test.** `IngestTest.norIfItWasSentAheadAmongOtherRequests`, `DeniedBatchTest.aPauseOnTheWayToTheLaneGivesABatchNoMoreTime`, `NotAfterTest` and `SettlingTest`. In the simulation, one named batch in twelve is delivered after its look-up.

**Cost.** A producer that sends a request behind a named batch, before that batch's reply, may get a 400 for the batch. HTTP advises against this after a POST, and our clients never do it. A stray empty line after the body, which HTTP forbids, can get the same 400.
