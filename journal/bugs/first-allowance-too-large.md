# A flood of costly records made an idle cluster stale

An idle cluster is offered far more of a dense graph than it can count. T becomes over 15 s old, with all links up. Nothing is lost or wrong.

**Found by** timing `kronecker` at its peak on one machine. T was 22 to 24 s old at `7af7dd32`, and 16 to 19 s at `8de9ebd5`.

**Cause.** An idle lane has no measured speed, so it got an initial allowance. That was 300,000 records for each thread beyond two. A record of `kronecker` takes about 50 µs, so the allowance alone was 15 s of a thread's work.
Ten lanes on nodes of seven threads let in 15 million records at once, which was almost half of the run.

**A first fix.** The allowance was halved. On the simulated runtime, T's greatest age fell from 21.5 to 12.6 s.
On real processes, `b87bfda4` and the fix alone took turns at 30 s of `kronecker`. T's greatest age fell from 18.6, 16.7 and 16.4 s to 10.5, 9.0 and 9.0 s. They let in 0.77, 0.79 and 0.82M records/s, against 0.71, 0.77 and 0.75M.
The price is that a sudden load of cheap records on an idle cluster is held back sooner, until its first batches have been counted.

**Fix.** The allowance was still a guess, which records of twice the cost outran. It is gone: a lane [lets in only what it has seen counted](../seen-counted.md). That page has the cost.

**Test.** `AdmissionTest.aFloodOfCostlyRecordsOnIdleNodesWithManyThreadsIsHeldBack` and `alsoIfTheyCostTwiceAsMuch`.
