# A resent large batch made counting seem fast

A batch that took 6 s to count was sent again. The cluster then let in several such batches at once, and T was 24 s old.

**Found by** reading the code. The simulated runtime showed it, and it was not tried on real processes.

**Cause.** The resend took [a ticket](slow-batch-in-every-lane.md), and settled it with its original stamp. T had passed that already, so the batch seemed to have been counted at once.

**Fix.** A batch that its lane's leader already knows takes no ticket. If one does all the same, a stamp from before the ticket times nothing. That holds for costly batches too.

**Cost.** A named batch that needs a ticket takes one more call within its site.

**Test.** `UnweighedBatchesTest.aResendDoesNotMakeSlowBatchesSeemFast`.
