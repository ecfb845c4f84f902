# Status said redundant just after a heal

A site was cut off while records went in. For three seconds after the heal, status said `redundant`, and then for half a minute that the site was catching up. A node that was stopped on that word would have frozen T.

**Found by** a tester, on real processes.

**Cause.** A replica counted as caught up once it had reached T. But T had stood still through the outage, so it was as old as the replicas that had missed it.

**Fix.** While no site is missing, a replica's graph and tally must also be within 6 s of the furthest replica of their part. That holds for status, its metric and `/readyz`.

**A second fix.** After a cut of under about 6 s, status still said so too early. No graph gets ahead in so short a cut, since the missing site's lanes hold them all back, so comparing replicas shows nothing. What has piled up lies in the lanes.
A node that hears a site again after 1.5 s of silence now notes how far the lanes have sealed, and status calls no replica caught up before it has reached that epoch. While T is over 15 s behind that epoch, only the first rule applies.

**Still open.** Over narrow links a cut holds up the seals of the other lanes too, so the noted epoch can be over a second old, and `redundant` comes that much early. The test met that when another change shifted its timing, and passes again only by its timing. Noting the epoch of a second ago, if that is later, is the fix to try.

**Cost.** After any such silence, `redundant` returns a second or two later.

**Test.** `HealedCutTest`, whose `norIsItAfterACutOfAFewSeconds` holds the second fix.
