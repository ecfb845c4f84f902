# T went on for seconds after a site was lost

**Found by** `SiteFaultTest.aSiteMayBeDownForLongAndCrashAgainWhileReplaying`, with real processes on a busy machine. T passed the
site's second crash by just over 2 s. Every answer was exact, but T is promised to freeze.

**Cause.** The site had only just returned. Its partner still led its lanes, and the shadow sites' tallies stood in for its own,
which were catching up. So nothing that T waited for was at that site, and T stopped only when the site's silence had been
noticed. The simulation missed it, because a simulated site catches up at once, and only the first of its two outages was held to
the freeze.

**Fix.** T never passes the newest epoch that each site has reported, of a lane or a tally. That needs no timeout, and changes
nothing while a site's own tallies are current. `EngineTest.theWatermarkDoesNotPassTheSecondLossOfASiteThatWasCatchingUp` fails
without it.
