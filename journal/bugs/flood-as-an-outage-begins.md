# A flood in the first 15 s of an outage left T stale after a prompt retirement

**Found by** a code review, while mending [an overload during an outage](overload-during-an-outage.md), and shown on the simulated runtime.

**Cause.** The other sites count on only once the missing site's lanes have been taken over, about 15 s after its loss. Until they had counted the outage's first 7.5 s, nothing showed how fast they count, and `AdmissionController` set no limit.

Two fixed limits failed. One of 1.25 times the usual rate refused ordinary traffic that began during an outage. One of twice that rate was still too much, because a retirement gives the lost site's work to the others:
two sites of three count only two thirds as fast.

**Fix.** In those seconds a lane goes by how busy the busiest leader was before the outage, which gossip already carried for status. The usual rate, divided by that share and multiplied by the share of the sites that are left, is what can be counted.
The lanes divide the surplus evenly, and each may take at least a quarter more than usual.

The first form of this fix could refuse ordinary traffic. When the site was found to be missing, counting seemed to take one step after a pause of 4 s, which halved the usual rate. That step is now left out of the average.

**A second burst.** A lane may use 3 s of its allowance at once. When a failover turned into an outage, its bucket was filled again, so a flood that had begun a moment earlier got two bursts, and T was still 18 s old half a minute after the retirement.
The test met that when another change shifted its timing, and so did one more seed of six. Only the lane's debt is now forgiven.

**What is left.** A cluster that was nearly idle has shown no speed, so [it can still take too much](idle-cluster-flooded-as-an-outage-begins.md).

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAFloodAsTheOutageBegins` and `AdmissionControllerTest`. `UnpacedWorkTest.anOutageRefusesNothingThatCanBeCounted` guards the other side, and fails if that step is counted.

**Cost.** Traffic that rises sharply in an outage's first 25 s or so can be refused. The estimate is low when the load is light, since an epoch's fixed work counts as busy time.

Two tests in `EpochLimitTest` had used this bug to get many large batches into a lane at once. They now use nodes with a larger initial allowance, assert the same, and still fail without the limit on an epoch.
