# One node's death soon after an outage stops T

**Found by** [a run with faults at the full rate](../evidence.md#two-faults-at-once-on-5-january-2027), and again by two testers, on real processes. A site was cut off for a minute. Once T was fresh again, one node at its shadow site was killed, and T stood still for over 60 s.

**Cause.** T moves on as soon as the shadow site has counted, while the returned site is still copying. A shadow site had one replica of each part (`Hosting`), and a site counts only with all of them.

**Fix.** A shadow site has two replicas of each part, like a home site. A cluster that has fewer, such as one of format 5, plans the missing ones by itself and copies them within the site.
It is not `redundant` until it has. A site of one node still has one replica, but that node's death is the loss of a site, for which T stops on purpose.

A site's leaders are now evened out for each duty, and not only over all duties. Otherwise one node of two could lead every part of the home duty, and the other every part of the shadow.

**Test.** `LoneShadowTest.aNodeMayDieAsSoonAsTIsFreshAfterACut`, `FormatTest` for an upgraded cluster, and `HostingTest` for the leaders. In one more run on real processes, T was at most 2.4 s old after the death.

**Cost.** There are four replicas instead of three. They take a third more disk, and a third more memory for tallies and indexes, and every change and credit is applied once more. By design, nothing more crosses the long links. Forty seeds of the simulation took 6% more processor time. [The benchmark](../cost-of-fixes.md) of this and the other fixes together found a sixth less peak rate, and more traffic between sites, which was not traced.
The planner chooses the same plans as before, unless `max_share` is set, against which a shadow now counts in full. In Halvard's plan the largest site's share grows from 41% to 54% of the graph.
