# What an epoch may hold

**Problem.** An acknowledged batch must be counted, by every replica and at every replay. So an epoch that runs out of heap stops T for good, and kills the voters that an operator would need.
Two small inputs did that to nodes with a heap of 512 MB: [57,600 records](bugs/every-round-was-kept.md), and [a change of plan with one hub](bugs/hub-copied-in-one-step.md).
[Judging a batch at the door](costly-batches.md) will always miss a case, so each step got a bound of its own.

| What | Before | Now |
|---|---|---|
| An epoch's records | Whatever was admitted | A million from each lane, or 125,000 for each part |
| A leader's messages | Every round of two epochs | Two rounds sent, and two from each team mate |
| A hub that is copied or dropped | Its whole row, in one part and one epoch | Its share of each step |
| A hub's slice that is compared, erased or swept | Read whole | Read in pieces of 65,536 contacts |
| The table of credits | 32 bytes for each subscriber credited, and it failed at 2^36 triangles | 524,288 subscribers. A full table is emptied into packed rows |
| Splitting and summing credits | 24 bytes a row, and as much again to sort them | 262,144 loose rows a region, or one for every 64 bytes that are packed |
| A tally's epoch | 32 bytes a row, for all of its 16 shards at once | Beyond 2 MB of credits, a few shards at a time |
| A rewind after a power loss | Back to the archived epoch, which an absent site can hold for hours | Back to the last credits that were synced: 30 s or 16 MB |

## An epoch's records

[Eleven batches of a million](bugs/epoch-without-a-limit.md) once went into one epoch. Now a lane holds a batch back when the open epoch is full (`EpochLimit`).
We wanted a limit whose worst case fits 512 MB, and which never holds back 10 million records/s on 8 parts, or 6 million on 4, with ten lanes and epochs of 500 ms. Only the second holds.

- Those rates put 500,000 and 300,000 records into each lane's epoch, if the lanes are even. The limit is a million, so they have room to spare.
- A batch has one stamp, and may have a million records. So no lower limit would make the worst case smaller, and ten lanes can always bring 10 million.
- Lanes could take turns with their large batches. But the rate itself brings 5 million in an epoch, so that would at best halve the worst case, and would delay such batches by seconds.

A strict bound needs a leader that takes an epoch in pieces, which we have not built.

## A hub that is copied

A transfer's place follows from the epoch, and nobody reports progress. So the sweep cannot linger at a hub. These options were compared by reasoning.

| Option | Why not, or why |
|---|---|
| Only make it a hub at the gaining duty first | All of its edges would still come in one epoch |
| Name the hubs in the rules | That puts subscribers' numbers in the registry, and misses a hub that appears later |
| Copy each edge from both ends, and skip the hubs' rows | It doubles the traffic, and still misses an edge whose ends turn in opposite directions |
| Forbid turns during a transfer | An erased hub must leave the list of hubs in time, and a transfer can pause for long |
| **Copy a hub's edge with its other end, and the whole row of a subscriber that has just turned** | Chosen. A row is near the limit when it turns |

The source notes a turn as a range of keys, and not as a number, because the note outlives a transfer that is called off. Without those notes, six cases of `HubTransferTest` lose edges.

## Credits

Packed rows are sorted and summed, so the bytes that leave a part do not depend on when its table was emptied. An epoch below the limits takes the same steps as before.
Splitting an epoch's credits over several feed items would make the bound strict. It was not done, since a tally applies an epoch as a whole.

## A rewind

A rewind reads the log one chunk at a time, so its heap is small. But a shard that goes back past its file keeps the difference in a delta, which no rewrite can free.
Rewriting files backward would bound that, and would break the rule that a shard's newest file is its best, on which repair depends. So the usual cause was removed instead: credits that spill to disk are now synced.
They spill only when they have waited for 30 s or fill 16 MB, so a sound cluster seldom pays for it.
The first attempt synced in the leader's own task. `SlowDiskTest` showed that a slow disk then stopped T, so the sync runs beside the epochs.

## Measured

On one machine, with six nodes on five cores and heaps of 512 MB, one run each:

- After 38 million edges, the batch of 57,600 records closed 15.7 million triangles. T was fresh again within 15 s, and no node died. Before, nodes died eight times in 150 s.
- A hub with 6 million contacts was copied to a second duty and on to a third, and dropped. T was fresh at each look, and no node died. Before, three of the six did.
- One edge between two hubs with 8 million common contacts killed both nodes of their site. With only the table bounded, it still killed one. With the pieces and the tally's change too, none died, and T was 7 s old when the edge was counted.
  The first minute of erasing one of those hubs then left T fresh.

The simulation holds each run to a bound on the bytes of rounds, waiting credits, copies and rewinds (`HeapAccount`). Its graphs are too small to show a round or a copy that is too large, so directed tests hold those.

## With a heap of 512 MB

Three sites of two nodes, with 4 parts, on four cores, one run each. On so small a machine, nodes use the serial collector and only the quick compiler.
For the records, one site was stopped while 16 batches of a million new edges of one class went to the other two, with epochs of a second.

| Run | Result |
|---|---|
| Two lanes, without the limit | 11 million in one epoch. Nodes died seven times in a minute, and T did not move |
| Two lanes | 2 million in each epoch. No node died, and all were counted 70 s after the site came back |
| Four lanes | 4 million in each epoch. Two nodes died |
| Retention of 10 s is turned on, with one hub of 1 or 2 million contacts | All edges left, and no node died |
| The same with 4 million | Two nodes died |
| One part, and two subscribers with nearly 16 million common contacts | All their edges were counted. Then one edge between the two killed three nodes |

Spreading a hub's expiry over more epochs would change the [moment at which an edge leaves](../docs/forgetting.md#the-exact-moment), so it was left as it is.

## What is still not bounded

- An epoch's records are limited by the number of lanes, and not by the heap.
- The packed credits, at a few bytes for each subscriber, and the rows of one shard of a tally.
- A hub's edges expire in as many steps as a sweep has laps: 32 with a window of 16 hours or more, but only one with a window under an hour.
- A duty of one part has no hubs, so it reads and copies whole rows.
- A subscriber that becomes a hub while a transfer is paused is copied in one step, however far it has grown by then.
- The deltas of a long rewind, when a team's credits were damaged everywhere, or one of its parts computes from far behind.
