# A node that restarted while a stuck lane held T refused most batches for a minute

**Found by** a tester, on real processes. While another site's lane held T, a site whose node had restarted took about a fifth of its traffic for 55 s, although its cores were half idle.

**Cause.** A node that starts may bring a backlog, so `AdmissionController` gave it no allowance until T had caught up, unless a whole site was missing. Refusing cannot cure a stuck lane either.

**Fix.** The node gets its allowance once a missing role has held T for 10 s, which is longer than a site's return does. Time in which T waits for replicas to start does not count, since new batches would take their processors.

**Test.** `AdmissionControllerTest.aNodeThatRestartsWhileAStuckLaneHoldsTSoonTakesItsUsualTraffic`. `aNodeThatRestartsWithAllOthersWaitsWhileTheReplicasStart` guards the other side.
