# A flood in the first 15 s of an outage can leave T stale after a prompt retirement

**Found by** a code review, while mending [an overload during an outage](overload-during-an-outage.md), and shown on the simulated runtime.

**Cause.** The other sites count on only once the missing site's lanes have been taken over, about 15 s after its loss. Until then nothing shows how fast they count, and `AdmissionController` sets no limit. That lasts until they have counted the outage's first 7.5 s.

**Still open.** A limit of 1.25 times the usual rate was tried for those seconds. It refused ordinary traffic that began during an outage, which `AdmissionTest` forbids.
A limit of twice the usual rate, for busy lanes only, was tried too. The test below still failed, for a reason that was not traced, and in one form that limit refused traffic that could be counted.
The backlog is worked off while the outage lasts, so only a retirement that follows at once is slow.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAFloodAsTheOutageBegins` is expected to fail.
