# One node that had lost the other sites stopped all alerts

With two nodes a site, `oslo-1` lost Madrid and Virginia. T was fresh, but a ring had no alert while the fault lasted, and after twelve minutes it was lost for good.

**Found by** a tester, on real processes and on the simulated runtime.

**Cause.** The first live node scans and posts to the webhook. This one was alive, since its neighbour saw it, but had no quorum.

**Fix.** Each site's leader watches the scans' position in the registry. If it is due and stands still for 20 s, and 10 s more for each earlier site, that leader writes itself down as the stand-in, and alone scans and posts.
It keeps the work until it stands still in turn. `alert_scan_takeovers` counts that.

**A bug in the first fix.** A tester, on real processes, found that the webhook stopped for a whole outage of the stand-in's site, since no scan is due while T is frozen. The first live node now takes over from a stand-in that is down.
`AlertsTest.theWebhookGoesOnWhileTheSiteThatHadTakenOverTheScansIsDown` shows it.

**Test.** `AlertsTest.ringsAreRaisedAndDeliveredWhileTheScanningNodeHasLostTheOtherSites` in `engine`.

**Cost.** The position has a new field.
