# A raised `backlog_mb` was shown, but ignored

Status showed a limit of 4 GB, while batches got `holds its limit of 1 MB` until the lane changed its leader.

**Found by** a tester, on real processes.

**Cause.** A lane kept the settings from when it was taken over.

**Fix.** It reads the present limit for each batch.

**Test.** `LanePromisesTest.aFullLaneTakesBatchesAgainOnceItsLimitHasBeenRaised`.
