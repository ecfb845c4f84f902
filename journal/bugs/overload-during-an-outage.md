# After an overload during an outage, a retirement left T stale for minutes

**Found by** two testers, on real processes. During an outage of 90 s the other sites refused nothing of a flood. 170 s after the retirement, T was 183 s old.

**Cause.** Admission went by T, which is frozen on purpose while a site is away. So `AdmissionController` guessed a rate from the configuration, and had no limit if none was configured.

**Fix.** Once the other sites count on without the missing one, admission goes by the epoch that all tallies have passed (`Counted`), which is where a retirement takes T.
A pause of that epoch is not taken for a failover, which would let in more than was being counted.
While that epoch is catching up, a lane may take 1.25 times its usual rate, and less if that loses ground. [The first 15 s of an outage](flood-as-an-outage-begins.md) got their limit later.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAnOverloadDuringTheOutage`. `anOutageRefusesNothingThatCanBeCounted` guards the other side. On real processes with three cores, T was 5 s old at the retirement, and at most 8 s old afterwards.

**Cost.** What the remaining sites cannot count is now refused during the outage. It used to be buffered, and other batches were refused afterwards.
