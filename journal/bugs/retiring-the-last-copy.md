# A site could be retired while it had the last copy of a part

**Found by** reading. `site retire` was refused only if the other replicas were still being filled by a *move*. A replica whose disk has been replaced fills
itself without any move, and that can take hours. If its home site was cut off meanwhile, status advised retiring that site, and the command succeeded. The part then had one empty replica,
T could never go on, and the operator had been told that the site's machines were free.

**Fix.** The rule now asks the replicas, and not the record: every part of the site needs a loaded graph and a tally elsewhere that reach what the lanes have dropped.
Status advises a retirement by the same rule. A refusal costs nothing, since T could not go on without that part anyway.

We first thought of asking for a *verified* copy. But a replica with an old gap in its log becomes verified only once the lost site is no longer waited for, so that could have blocked the retirement for good.

`RepairTest.aSiteThatIsKnownToHaveTheLastCopyIsNotRetired` holds it. Damage that nobody has found yet cannot be known, so keep a retired site's disks until redundancy is whole.
