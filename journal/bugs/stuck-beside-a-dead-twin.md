# T stood still when one replica was down and the other had lost its totals

*This bug was in the earlier storage, which has been removed.*

**Found by** reading, then reproduced by a test that went with that storage: T
stopped when the disk was emptied, and had not moved 50 s later.

**Cause.** A tally that can get neither credits nor its peer replica's log reports itself stuck, after waiting 20 s for a replica
that is down. `Frontier.isStuck` then asked that *every* replica say so, and a dead one says nothing. The totals could have
been recomputed from the first-seen logs, yet the cluster waited for a machine that might never return.

**Fix.** A recount starts when all of a part's *live* replicas are stuck.
