# One node's death soon after an outage stops T

**Found by** [a run with faults at the full rate](../evidence.md#two-faults-at-once-on-5-january-2027), and again by two testers, on real processes. A site was cut off for a minute. Once T was fresh again, one node at its shadow site was killed, and T stood still for over 60 s.

**Cause.** T moves on as soon as the shadow site has counted, while the returned site is still copying. A shadow site has one replica of each part (`Hosting`), and counts only with all of them.

**Still open.** In a trial, a second replica at the shadow site kept T under 7 s old, for a third more disk. Until that is adopted, stop no node before status says `redundant`.

**Test.** `LoneShadowTest.aNodeMayDieAsSoonAsTIsFreshAfterACut` is expected to fail.
