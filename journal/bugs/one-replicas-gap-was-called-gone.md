# A question within the history got a 410

A look-up with `at`, 71 s back, was told that the counts are no longer kept, although the history is 16 minutes. A client does not retry a 410.

**Found by** simulation seed 1000550, which damages the tallies' logs at every site while nodes restart.

**Cause.** One replica's log began later than the history, and the others were down or starting. That replica's word was passed on as the cluster's. We did not trace why its log was short; a replica that has lost its oldest file goes on without it.

**Fix.** The asking node knows the history, and says `not_ready` if the moment lies within it.

**Test.** That seed, in `SimulationTest`.

**Cost.** None.
