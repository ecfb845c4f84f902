# After an overload during an outage, a retirement leaves T stale for minutes

**Found by** two testers, on real processes. During an outage of 90 s the other sites refused nothing of a flood. 170 s after the retirement, T was 183 s old.

**Cause.** Admission goes by T, which is frozen on purpose while a site is away. So `AdmissionController` guesses a rate from the configuration, and has no limit if none is configured.

**Still open.** Admission should go by the epoch that the tallies have reached, which is where a retirement takes T. [A patch](../../experiments/pending/README.md) does so, and makes the test below pass.
It is held back because `ReturningSiteTest` then fails.

**Test.** `UnpacedWorkTest.aRetirementMakesTFreshAfterAnOverloadDuringTheOutage` is expected to fail.
