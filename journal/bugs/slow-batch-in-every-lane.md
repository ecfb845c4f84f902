# Batches that each take seconds to count can make T stale

In a flood of batches that each took 6 s to count, T was just over 15 s old now and then. If every lane got such a batch at once, it was older.
That can also happen after a retirement: T was fresh, the flood went on, and T was stale again 35 s after the command.

**Found by** a developer, on the simulated runtime, while mending [large batches in an outage](large-batches-as-an-outage-begins.md).

**Cause.** A lane that is under its backlog limit takes one more batch of any size. Lanes [take turns](flood-that-was-absorbed.md) with large batches only once one has been refused, and by then each may hold one.

**Fixed while all links are up.** A batch is *large* if it has over 10,000 records, and more than an average lane has lately had counted in 5 s. It then needs a ticket from one node for the whole cluster, as [a costly one](../costly-batches.md) does (`Tickets`).
The first gets in alone, and its time decides how many may follow. That is remembered for five minutes. With 6 s, as a tester pointed out, producers that flush together began again with one batch each time. Nodes ask for these tickets only once format 10 is final.
Three real nodes on three cores were then flooded with batches of 500,000 records, which took about 2.5 s each. T was at most 9.1 s old.

**What was tried.** During a fault, T says nothing about a batch's cost.

| During a fault, the tickets | Result |
|---|---|
| Lapse, one every 3 s | Ordinary batches were refused as an outage began, and a test in `AdmissionTest` failed |
| Hold, if the leaders have shown a speed | By reading, only one large batch would get in for as long as a missing role holds T |
| Are not needed once admission believes in the fault | `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesHasEnded` failed, with 19.4 s. A batch was kept out as the outage began, and got in 12 s later, when it did more harm |
| Nor while some lane has sealed nothing for 2 s (kept) | That test passed with five seeds of five. Without tickets, it passed with four |

**Still open.** During and just after a fault, each lane may take one large batch. And a single batch that takes about 15 s to count makes T stale by itself, as do smaller ones of up to 10,000 records if one for each lane takes that long.
A lane could refuse a large batch until smaller ones have shown the speed, but a producer that has only large ones would then never get in. Send batches that the cluster counts within a second or so.

**Test.** `UnweighedBatchesTest.batchesThatEachTakeSecondsLeaveTFresh`. `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesGoesOn` is expected to fail.

**Cost.** A sudden load of large batches begins with one, and grows with each round. Each waits for a round trip to the node that keeps the tickets. If that node has just been cut off, they wait for seconds, and may be refused.
In such a flood, a lane that holds nothing reads each batch before it is refused. `AdmissionTest.inAFloodOfLargeBatchesEveryLaneRefusesThemUnread` shows that, and is expected to fail.

A tester, on real processes, saw a nearly idle cluster refuse 2 to 8 of 12 batches of 10,001 records at each flush, often with `not_ready` in place of `falling_behind`. The site that keeps the tickets was favoured. That run came before the speed was remembered for five minutes, and has not been repeated.
