# All counting stopped while the host of a retired site's lanes was down

One site was retired, and later its partner went down. The others should have gone on counting behind the frozen T, but after 60 s they were 60 s behind.

**Found by** a tester, on real processes.

**Cause.** In choosing who seals a lane, a site that is away was passed over only if it was the lane's own.

**Fix.** Every site that is away is passed over.

**Test.** `LanePromisesTest.theOthersCountOnWhileTheSiteThatSealsARetiredSitesLanesIsDown`.
