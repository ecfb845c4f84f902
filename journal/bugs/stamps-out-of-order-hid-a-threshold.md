# A watched number passed its threshold, and nothing was raised

A watched number's old contacts were saved, and a moment later those contacts called each other. No alert came.

**Found by** CI, when other changes had shifted the timing of `AlertsTest.aThresholdThatLaterCallsHavePassedIsNotRaisedAgain`. We first suspected our change to the retelling of alerts, and then a late scan.

**Cause.** A triangle counts towards a threshold only if a live call closed it, so that a backfill raises nothing. The side with the latest stamp decided that. But the second batch went to a lane whose stamps were coarse, and got a stamp 250 ms before the first one's. So the old contacts seemed to have come last.

**Fix.** A triangle counts if a live side arrived within a second of its last side. The test that failed is unchanged.

**Tests.** That one, and `WatchedTrianglesTest`.

**Cost.** A backfill that completes a watched number's triangle within a second after a live call now counts too.
