# Batches that each take seconds to count can make T stale

In a flood of batches that each took 6 s to count, T was just over 15 s old now and then. If every lane gets such a batch at once, it is older.
That can also happen after a retirement: T was fresh, the flood went on, and T was stale again 35 s after the command.

**Found by** a developer, on the simulated runtime, while mending [large batches in an outage](large-batches-as-an-outage-begins.md). It was not tried on real processes.

**Cause.** A lane that is under its backlog limit takes one more batch of any size. Lanes [take turns](flood-that-was-absorbed.md) with large batches only once one has been refused, and by then each may hold one.

**Still open.** A lane does not know how long a batch will take until it has counted some. It could refuse a large batch until smaller ones have shown the speed, but a producer that has only large ones would then never get in.
Lanes could take turns from the start, but that would slow every burst on machines that have time to spare.

**What was tried.** In [a patch](../../experiments/admission/README.md#tickets-for-large-batches), a large batch needs a ticket from one node for the whole cluster, as a costly one does, until lanes have been seen to count that much. The first test below then passes.

| During a fault, the tickets | Result |
|---|---|
| Lapse, one every 3 s | Ordinary batches were refused as an outage began, and a test in `AdmissionTest` failed |
| Are not needed | `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesHasEnded` failed, with 18.4 s. Fewer large batches got in at first, but one did so shortly before the retirement |
| Hold, if the leaders have shown a speed | That test passed, and the second below still failed. By reading, only one large batch would get in for as long as a missing role holds T |

So none was merged.

Until then, send batches that the cluster counts within a second or so.

**Test.** `UnweighedBatchesTest.batchesThatEachTakeSecondsLeaveTFresh` and `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesGoesOn` are expected to fail.
