# Restoring a site stopped T until its nodes had started

**Found by** reading the figures of a test that had passed. In `SiteFaultTest.aLostSiteMayBeRetiredReappearAndBeReplaced`, T was 11.3 s old while
the new site joined, against 6.0 s with the storage before. A slower start would have broken the promise of 15 s.

**Cause.** `tercet site restore` made the site count at once, and T stands still while a site that counts is out of reach. So T waited for the
operator to start the nodes, and then for their JVMs. There was nothing to wait for: such a site has acknowledged nothing, and its partner seals its lanes.

**Fix.** A restored site is only *invited*. The first of its nodes to join ends that in the registry, before it does anything else, and from then on
T waits for the site as for any other. What remains is the pause of a lane's failover.
`EngineTest.theWatermarkWaitsForARestoredSiteOnlyOnceItHasJoined` fails without it.
