# A site with narrow links stopped, where it should have slowed down

Singapore's links fell to a quarter of what the busiest carried. It then acknowledged nothing for long spells, its voter could not rejoin, and its two nodes took the lanes from each other. T stood still for over 90 s, and for three minutes on twenty machines.

**Found by** a tester, on real processes.

**Cause.** Bulk data filled each link's queue, in which gossip, votes and seals then waited for seconds. Each layer took that for a fault of its route, and began again on another that was as narrow.

**Fix.** Tunnels keep the queue short, and nothing looks for a way round a site that has none. [The design](../narrow-sites.md) has the options and the figures.

**Test.** `BrakeTest`, `NarrowSiteTest`, and `NarrowUplinkTest.onceItsLoadHasEndedTheWatermarkMovesOnThoughItStaysNarrow`.

**Still open.** T still passes 15 s, mostly [just after the links have narrowed](uplink-that-all-but-closes.md).

**Cost.** A site behind narrow links leaves a partner whose disk hangs only after 12 s. A link whose queue others keep full is taken for slow, and avoided.
