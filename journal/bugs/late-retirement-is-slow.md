# A retirement after hours takes over 30 s to make T fresh

A site has been away for more than four hours, and is then retired. T leaps over the first hours at once, and has to work through the rest. Nothing is lost or wrong.

**Found by** a developer, by reasoning, while [designing the tally](../tally.md). The simulated runtime shows it with a smaller limit.

**Cause.** A tally keeps about 200 bytes of heap for each epoch beyond a frozen T, and waits once it has 150,000 of them.

**Still open.** No fix was tried. Those entries would have to be kept on disk.

Two [runs on separate machines](../evidence.md) also took 74 and 120 s, after an overload or a backlog at the loss. They have not been repeated since lanes began to go by what is counted during an outage. On the simulated runtime, T is then fresh in time.

**Test.** `LateRetirementTest` is expected to fail. `UnpacedWorkTest.aRetirementMakesTFreshIfTheSiteWasLostInAnOverload` passes.
