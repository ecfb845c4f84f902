# A log rolled over onto a bookie that had stalled

**Found by** `LostLaneRecordsTest.aLaneWhoseSitesAreBothRetiredGoesOnOnceItsLossIsAccepted`, after other changes had shifted its timing. A lane's partner was paused, and the lane took over 5 s to leave it.

**Cause.** The ledger came due for its routine roll 1.6 s into the pause, just before the partner would have been found slow. The new ledger got the same partner, and the lane waited 3 s for that one too.

**Fix.** A routine roll is put off by one timeout while an append has been waiting for half of that.

**Test.** That test, which is unchanged. It meets the case only with today's timing.
