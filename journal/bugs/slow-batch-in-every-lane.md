# Batches that each take seconds to count can make T stale

In a flood of batches that each took 6 s to count, T was just over 15 s old now and then. If every lane gets such a batch at once, it is older.
That can also happen after a retirement: T was fresh, the flood went on, and T was stale again 35 s after the command.

**Found by** a developer, on the simulated runtime, while mending [large batches in an outage](large-batches-as-an-outage-begins.md). It was not tried on real processes.

**Cause.** A lane that is under its backlog limit takes one more batch of any size. Lanes [take turns](flood-that-was-absorbed.md) with large batches only once one has been refused, and by then each may hold one.

**Still open.** Nothing was built. A lane does not know how long a batch will take until it has counted some. It could refuse a large batch until smaller ones have shown the speed, but a producer that has only large ones would then never get in.
Lanes could take turns from the start, but that would slow every burst on machines that have time to spare.

Until then, send batches that the cluster counts within a second or so.

**Test.** `UnweighedBatchesTest.batchesThatEachTakeSecondsLeaveTFresh` and `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesGoesOn` are expected to fail.
