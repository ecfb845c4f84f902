# One long epoch shut every lane

In a flood on starved cores, each of three sites acknowledged nothing for 14 to 15.5 s, not even batches of 500 records. The bug, its fix and its test are only in [a patch](../../experiments/admission/README.md).

**Found by** `OverloadTest`, with six nodes on five cores, under [admission by one debt](../admission-by-debt.md).

**Cause.** While an epoch is overdue, the capacity falls with the square of its time, down to 100 records a second for the whole cluster. A lane then saves up for a minute to pay for one small batch. That run was not traced, but the test below shows the same.

**Fix.** A lane that has let nothing in for 5 s takes its first batch for free, unless that needs a ticket. Such batches come to two fifths of the capacity at most, or to 2,000 records each if that is more.

**Test.** `AdmissionTest.smallBatchesAreStillAcknowledgedWhileOneEpochTakesVeryLong`.
