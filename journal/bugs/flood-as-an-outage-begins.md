# A flood in the first 15 s of an outage can leave T stale after a prompt retirement

**Found by** a code review, while mending [an overload during an outage](overload-during-an-outage.md), and shown on the simulated runtime.

**Cause.** The other sites count on only once the missing site's lanes have been taken over, about 15 s after its loss. Until then nothing shows how fast they count, and `AdmissionController` sets no limit.

**Still open.** A limit of 1.25 times the usual rate was tried for those seconds. It refused ordinary traffic that began during an outage, which `AdmissionTest` forbids. The backlog is worked off while the outage lasts, so only a retirement that follows at once is slow.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAFloodAsTheOutageBegins` is expected to fail.
