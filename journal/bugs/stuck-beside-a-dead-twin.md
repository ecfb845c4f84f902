# T stood still when one twin was down and the other had lost its totals

**Found by** reading, then reproduced by `EngineTest.totalsAreRecountedWhenOneTwinIsDownAndTheOtherHasLostItsDisk`: T
stopped when the disk was emptied, and had not moved 50 s later.

**Cause.** A tally that can get neither credits nor its twin's log reports itself stuck, after waiting 20 s for a twin
that is down. `Frontier.isStuck` then asked that *every* twin say so, and a dead one says nothing. The totals could have
been recomputed from the first-seen logs, yet the cluster waited for a machine that might never return.

**Fix.** A recount starts when all of a part's *live* twins are stuck.
