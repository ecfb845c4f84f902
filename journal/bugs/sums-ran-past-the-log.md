# A storing replica looped for ever

**Found by** two of the 3,896 seeds, which never ended. They printed no failure, so three partial runs of the seeds had looked clean. A dump of the threads showed both in `Storer.sumStoredEpochs`.

**Cause.** A storing replica sums its log until the sums stand exactly at the log's end. In both seeds, a file of the log held epochs beyond that end, one in the first and five in the second.
Reading that file took the sums past the end. They were then neither behind the log nor equal to it, and the loop went round without waiting for anything.

**Fix.** The sums stop at the log's end, as the replay of a waking replica already did. Both seeds then kept every promise.

**What is left.** We have not traced how those files came to overlap the log's end. The simulation also has no limit on a task that never waits, so such a loop hangs the run and does not fail it.

**Test.** `SimulationTest`, which does not end without the fix.
