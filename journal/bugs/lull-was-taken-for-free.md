# T crawled over a long stop in which no edge fell due

A cluster with a week's retention and two million fresh edges was stopped for six and a half days. Five minutes after its start, T was still two days old.

**Found by** a tester, on real processes.

**Cause.** Expiry pauses if T would take over 100 s to cross a stop. The estimate charged only the steps in which edges fall due, since a lull skips the others. But a lull is found by trying each step, which took 0.5 ms there, and the stop had 750,000.
Reading was charged as if each part had a machine to itself. Here four parts of two duties shared one.

**Fix.** `Pacing.isSlowToCross` charges a tried step 1 ms, and the reading of all a duty's parts. The estimate may be generous, because a pause keeps no edge longer if none is due.
Letting a lull jump would have been quicker still, but changes what an epoch computes.

**Test.** `PacingTest.aLongStopIsSlowToCrossAlsoIfNothingFallsDue`. With the tester's script, T is now fresh 17 s after the start, as it is without retention.

**Cost.** A stop of about 14 hours or more now takes one of the seven settings of retention, also if nothing fell due.
