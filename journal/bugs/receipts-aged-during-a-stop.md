# A look-up denied a batch that was counted

After a stop of three hours, a batch was in the count, and its look-up said 404 at once.

**Found by** a tester, on real processes.

**Cause.** Receipts were dropped two hours behind T, and T leaps after a stop or an outage, before any producer can ask.

**Fix.** Receipts grow older only while their lane's own site is leading it. The leader writes to the receipts' log every few seconds, so a stop shows there as a leap between two marks, which every later leader sees as well.
A stand-in at another site writes nothing while it has no new receipts. After [an accepted loss](accepted-loss-halted-nodes.md), look-ups say that they cannot tell.

**What is left.** A site still forgets a batch after two hours of running, or 90 days by the calendar, and then [says 404](forgotten-batch-is-denied.md). It keeps only hashes of names, so it cannot tell a forgotten batch from one that it never had. The documents now say for how long a 404 can be believed.

**Test.** `LanePromisesTest.aSavedBatchIsFoundAfterAStopOfThreeHoursAndAFailover`.
