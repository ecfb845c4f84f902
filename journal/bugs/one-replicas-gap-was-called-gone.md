# A question within the history got a 410

A look-up with `at`, 71 s back, was told that the counts are no longer kept, although the history is 16 minutes. A client does not retry a 410.

**Found by** simulation seed 1000550, which damages the tallies' logs at every site while nodes restart.

**Cause.** One replica's log began later than the history, and the others were down or starting. That replica's word was passed on as the cluster's.

A later replay of the seed showed why such a log is short. The replica had restarted with its own log damaged, and the others' logs were damaged too. It copied the counts and the newest intact stretch of the log, which began 0.7 s earlier (`CopyPlan`).
That is meant to happen, since counting can then go on. The counts are exact, and the replica has the whole history again after `history_s`. Until then, only another replica can answer about an earlier moment.

**Fix.** The asking node knows the history, and says `not_ready` if the moment lies within it.

**Test.** That seed, in `SimulationTest`.

**Cost.** None.
