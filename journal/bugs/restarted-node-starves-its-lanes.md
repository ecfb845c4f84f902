# A node that restarts while a stuck lane holds T refuses most batches for a minute

**Found by** a tester, on real processes. While another site's lane held T, a site whose node had restarted took about a fifth of its traffic for 55 s, although its cores were half idle.

**Cause.** A node that starts may bring a backlog, so `AdmissionController` gives it no allowance until T has caught up, unless a whole site is missing. Refusing cannot cure a stuck lane either.

**Still open.** The scene has become rarer, since [a lane now outlives a death beside a restart](death-beside-a-restart.md). Giving the allowance whenever T stands still was not tried, since T also stands for some seconds after a site's return, when the rule is needed.

**Test.** `AdmissionControllerTest.aNodeThatRestartsWhileAStuckLaneHoldsTSoonTakesItsUsualTraffic` is expected to fail.
