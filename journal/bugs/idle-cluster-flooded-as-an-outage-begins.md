# An idle cluster that is flooded as it loses a site stays stale after a prompt retirement

A cluster of slow machines is nearly idle. It loses a site, is flooded in the next seconds, and the site is retired at once. T should be fresh 30 s later, and is not. Nothing is lost or wrong.

**Found by** a developer, while mending [the same flood of a busy cluster](flood-as-an-outage-begins.md), and shown on the simulated runtime. It was not seen on real processes.

**Cause.** The other sites count on only about 15 s after the loss, and an idle cluster has shown no speed before it. So each lane may take 75,000 records a second, and more if its node has many threads.
Machines that count more slowly than that have too much left to count at the retirement.

**Still open.** Smaller fixed limits were tried for that fix, and one refused ordinary traffic that began during an outage. Any constant only moves the threshold. An idle cluster would have to measure its speed on work of its own, which was not built.

A later attempt applied [the rule of the backlog limit](../seen-counted.md) here too: a lane got its least backlog every 2 s, or a few times the usual rate if that was more. This bug's test then passed.
But three tests failed that send to an idle cluster as a site is cut off, and demand that nothing is refused as `falling_behind`. One of them, in `AdmissionTest`, offers 80,000 records a second, and this bug's test offers 60,000.
Before counting resumes, a lane cannot tell those two clusters apart. We kept ingest going, since T is frozen then in any case.

A third attempt ended the trust as soon as the tallies were 2 s past the frozen T, instead of 7.5 s. It changed nothing, since they did not move at all until 16 s after the loss, when the flood was over.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterSuchAFloodOfAnIdleCluster` is expected to fail.
