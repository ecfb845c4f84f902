# T is stale once if counting suddenly becomes far slower

A cluster keeps up with its load, and from one moment to the next can count only a fiftieth of it. T is then stale until what had been acknowledged is counted. Nothing is lost or wrong.

**Found by** a developer, on the simulated runtime, while [designing admission](../admission.md). At a twelfth, T stays fresh.

**Cause.** A lane notices a slowing only when T misses a step, so about a second of the old load is acknowledged by then. That cannot be given back.

**Still open.** No fix was tried. Any cluster has the records of one round under way, so a smaller limit would only move the threshold, and would cap the usual rate.

**Test.** `AdmissionTest.alsoIfItBecomesFiftyTimesTooSlow` is expected to fail.
