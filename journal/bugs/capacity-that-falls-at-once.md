# T is stale once if counting suddenly becomes far slower

A cluster keeps up with its load, and from one moment to the next can count only a fiftieth of it. T is then stale until what had been acknowledged is counted. Nothing is lost or wrong.

**Found by** a developer, on the simulated runtime, while [designing admission](../admission.md). At a twelfth, T stays fresh.

**Cause.** A lane notices a slowing only when T misses a step, so about a second of the old load is acknowledged by then. That cannot be given back.

**Still open.** We measured what the best possible gate could do, by stopping the test's load at a set time after the slowing. T usually moves only every 500 ms or so, so no lane could know as soon as these.

| The load stops after | T's worst age, at a fiftieth | At a hundredth |
|---|--:|--:|
| 0 ms | 7.8 s | 15.3 s |
| 100 ms | 12.7 s | 25.2 s |
| 250 ms | 20.1 s | 40.1 s |

So refusing cannot cure it. Any cluster has the records of one round under way, so a smaller limit would only move the threshold, and would cap the usual rate.

**Test.** `AdmissionTest.alsoIfItBecomesFiftyTimesTooSlow` is expected to fail.
