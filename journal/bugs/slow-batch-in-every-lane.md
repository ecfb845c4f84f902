# Batches that each take seconds to count can make T stale

In a flood of batches that each took 6 s to count, T was just over 15 s old now and then. If every lane got such a batch at once, it was older.
That can also happen after a retirement: T was fresh, the flood went on, and T was stale again 35 s after the command.

**Found by** a developer, on the simulated runtime, while mending [large batches in an outage](large-batches-as-an-outage-begins.md).

**Cause.** A lane that is under its backlog limit takes one more batch of any size. Lanes [take turns](flood-that-was-absorbed.md) with large batches only once one has been refused, and by then each may hold one.

**Fix.** A batch is *large* if it has over 10,000 records, and more than an average lane has lately had counted in 5 s. It then needs a ticket from one node for the whole cluster, as [a costly one](../costly-batches.md) does (`Tickets`).
The first gets in alone, and its time decides how many may follow. That is remembered for five minutes. With 6 s, as a tester pointed out, producers that flush together began again with one batch each time. Until format 10 is final, each node keeps tickets of its own.
Three real nodes on three cores were then flooded with batches of 500,000 records, which took about 2.5 s each. T was at most 9.1 s old.

At first no ticket was needed during a fault, while T caught up, or at a node that was refusing. That left most of the bug. After a retirement T became stale again with 11 seeds of 12, and a flood during one node's failover made it 30 s old.
On real processes, six nodes on four cores got 24 batches of a million records at once. Starved nodes looked dead, which counted as a fault, so more were acknowledged while T was 16 to 38 s old.

Now a large batch always needs a ticket, and all of them together may hold 6 s of counting. Sites take turns. A ticket ends only when T is one epoch past its batch, since a leader logs an epoch after it has offered the credits. Without that, slow batches were timed as quick, and T was stale again with 4 of 20 further seeds. Now it is with none.
 A fault changes this in three ways (`CostGate`):

- While a fault is only suspected, a batch of up to 20,000 records gets its ticket at once. A lane could take that much in smaller batches anyway.
- In an outage and while T catches up, tickets are also issued [at the rate that can be counted](large-batches-as-an-outage-begins.md).
- While T is late, a batch that would take over 3 s gets in only if its site has saved nothing for 10 s. Unless a site is missing, the lanes must also hold less than half as much as it has. Each node knows both from gossip, so they hold when the tickets get a new keeper.

The same real flood then got in one batch at a time, and T was at most about 16 s old instead of 49. That was the time of a single batch.

Before T is late, [a new keeper](new-keeper-admitted-a-second-batch.md) needs a rule of its own.

A lane that is refusing now judges an unread batch by its announced size. It used to read every large batch before it found that it had no turn.

**What was tried.** During a fault, T says nothing about a batch's cost.

| During a fault, the tickets | Result |
|---|---|
| Lapse, one every 3 s | Ordinary batches were refused as an outage began, and a test in `AdmissionTest` failed |
| Hold, if the leaders have shown a speed | By reading, only one large batch would get in for as long as a missing role holds T |
| Are not needed once admission believes in the fault | `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesHasEnded` failed, with 19.4 s. A batch was kept out as the outage began, and got in 12 s later, when it did more harm |
| Nor while some lane has sealed nothing for 2 s | That test passed with five seeds of five. Without tickets, it passed with four. This is the form that left most of the bug |
| Are issued in the order of the requests | In `FloodTest`, one site saved nothing during one of the floods |
| Hold until an outage is known, whatever the size | An idle cluster refused 25 of 80 batches of 20,000 records as a site was cut off. It refused 3 if the smaller tickets lapsed after 3 s, and a refusal did not count as overload |

**Still open.** A single batch that takes about 15 s to count makes T stale by itself, as do smaller ones of up to 10,000 records if one for each lane takes that long.
A lane could refuse a large batch until smaller ones have shown the speed, but a producer that has only large ones would then never get in. A 413 for batches like one that has already taken too long was not built either: a pause of the machines would look the same, and a 413 is final. Send batches that the cluster counts within a second or so.

**Test.** `UnweighedBatchesTest`, `UnpacedWorkTest.itStaysFreshIfTheFloodOfLargeBatchesGoesOn`, which must pass with each of twelve seeds, `aLargeBatchThatTPassesEarlyIsNotTakenForCheap`, and `AdmissionTest.inAFloodOfLargeBatchesEveryLaneRefusesThemUnread`. `UnweighedBatchesTest.aSingleBatchThatTakesTooLongLeavesTFresh` is expected to fail.

**Cost.** A sudden load of large batches [begins with few](idle-cluster-refused-large-batches.md), and grows with each round. Each waits for a round trip to the node that keeps the tickets. Batches that take over 3 s are counted one at a time, so the processors rest between them.
During a failover and an outage's first 4.5 s, a sudden load of batches of over 20,000 records can be refused. In an outage, so is a slow batch at a site whose other producers go on.
