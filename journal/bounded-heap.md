# What an epoch may hold

**Problem.** An acknowledged batch must be counted, by every replica and at every replay. So an epoch that runs out of heap stops T for good, and kills the voters that an operator would need.
Two small inputs did that to nodes with a heap of 512 MB: [57,600 records](bugs/every-round-was-kept.md), and [a change of plan with one hub](bugs/hub-copied-in-one-step.md).
[Judging a batch at the door](costly-batches.md) will always miss a case, so each step got a bound of its own.

| What | Before | Now |
|---|---|---|
| An epoch's records | Whatever was admitted | What the smallest heap can count |
| A pass | All records of a half-epoch | 131,072 for each part, or four times as many arrivals with large heaps |
| An epoch's changes | 16 bytes an entry | Packed, beyond 524,288 entries |
| Dealing a lane's records | Unpacked twice, for all lanes at once | Never unpacked |
| A large hub that is restored | Sliced by a node, in one pass | Sliced by the restore |
| A leader's messages | Every round of two epochs | Two rounds sent, and two from each team mate |
| A hub that is copied or dropped | Its whole row, in one part and one epoch | Its share of each step |
| A hub's slice that is compared, erased or swept | Read whole | Read in pieces of 65,536 contacts |
| The table of credits | 32 bytes for each subscriber credited, and it failed at 2^36 triangles | 524,288 subscribers. A full table is emptied into packed rows |
| Splitting and summing credits | 24 bytes a row, and as much again to sort them | 262,144 loose rows a region, or one for every 64 bytes that are packed |
| A tally's epoch | 32 bytes a row, for all of its 16 shards at once | Beyond 2 MB of credits, a few shards at a time |
| A rewind after a power loss | Back to the archived epoch, which an absent site can hold for hours | Back to the last credits that were synced: 30 s or 16 MB |

## An epoch's records

[Eleven batches of a million](bugs/epoch-without-a-limit.md) once went into one epoch. Now a lane holds a batch back when the open epoch is full (`EpochLimit`).
At first each lane had a million, so ten lanes could bring 10 million, and nodes with 512 MB died of 3 or 4.

| Option | Why not, or why |
|---|---|
| A lower limit for each lane | A batch has one stamp, and may have a million records |
| Log an epoch's changes in several records | It would need no limit at all, but logs, feeds, followers and tallies all take an epoch as a whole. It was not built |
| Lanes agree on their shares by gossip | Gossip is only a guess, and the bound must hold in an outage too |
| **Shares of the smallest heap, and a rota for the largest batches** | Chosen. The rota follows from the epoch's number. Only clusters with small heaps wait for it |

The 64 bytes for each record and duty are an estimate, of about three copies of its packed changes. They were tried only with 512 MB, and at up to 1.4 million records in an epoch.
By that estimate, heaps of 4 GB allow 31 million records in an epoch, or 62 million a second with coarse stamps. That rate was not run.

## Passes

A pass holds about 150 bytes for each new edge. So a large half-epoch takes several, and each sees the changes of those before it. The parts need the same number of them:
each share of a lane says how large the largest share is, and each part's first message of departures says how many it has.

Passes cost time, since a row is read again in each. On one thread, epochs of 393,216 records in dense circles, half of them new, took 0.34 to 0.37 µs a record in one pass and 0.44 µs in three (two runs each, on a busy machine).
With 262,144 records a pass, a node with 512 MB that led eight parts ran out of heap. So no one size suits all heaps, and yet replicas must agree on it.
A batch therefore carries a mark if some node has a small heap (`SmallHeap`), and only marked records are taken in small passes.

**A wrong guess.** Passes alone did not help: a node still died of 3 million records. Its heap dump showed 260 MB in the `Dealer`, which unpacked every lane's records for every duty at the same time.

## A hub that is copied

A transfer's place follows from the epoch, and nobody reports progress. So the sweep cannot linger at a hub. These options were compared by reasoning.

| Option | Why not, or why |
|---|---|
| Only make it a hub at the gaining duty first | All of its edges would still come in one epoch |
| Name the hubs in the rules | That puts subscribers' numbers in the registry, and misses a hub that appears later |
| Copy each edge from both ends, and skip the hubs' rows | It doubles the traffic, and still misses an edge whose ends turn in opposite directions |
| Forbid turns during a transfer | An erased hub must leave the list of hubs in time, and a transfer can pause for long |
| **Copy a hub's edge with its other end, and the whole row of a subscriber that has just turned** | Chosen. A row is near the limit when it turns |

A paused transfer takes empty steps, or a row that turned in the pause would grow until its end. The price is that the gaining duty keeps waiting for the source's epochs.

The source notes a turn as a range of keys, and not as a number, because the note outlives a transfer that is called off. Without those notes, six cases of `HubTransferTest` lose edges.

## Credits

Packed rows are sorted and summed, so the bytes that leave a part do not depend on when its table was emptied. An epoch below the limits takes the same steps as before.
Splitting an epoch's credits over several feed items would make the bound strict. It was not done, since a tally applies an epoch as a whole.

## A rewind

A rewind reads the log one chunk at a time, so its heap is small. But a shard that goes back past its file keeps the difference in a delta, which no rewrite can free.
Rewriting files backward would bound that, and would break the rule that a shard's newest file is its best, on which repair depends. So the usual cause was removed instead: credits that spill to disk are now synced.
Later, a long rewind got [temporary files](bugs/long-rewind-passes-the-budget.md), which leave that rule alone.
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

Three sites of two nodes, with 4 parts, on five busy cores, one run each. The records were new edges among random numbers, of one class.

| Run | Before | Now |
|---|---|---|
| Batches of a million to all lanes at once | A node died with 3 million in an epoch | With one site stopped, 12 were spread over 12 epochs, and counted after its return |
| 8 such batches, among others of 100,000 | | At most 1.1 million in an epoch. All were counted |
| The same with one node to a site, which leads eight parts | | 8 such batches were counted. With the smaller ones too, a node died while it caught up |
| Retention of 10 s is turned on, with one hub of 4 million contacts | Two nodes died | All edges left |
| One part, and an edge between two subscribers with 16 million common contacts | A node died | It was counted |
| A subscriber gains 14 million contacts while a change of plan is paused | Four nodes died. 6 million were copied | The change ended |

A duty of one part now has hubs too, so that it reads them in pieces. That alone did not save the fifth run: a node died of several copies of the 30 MB of credits, which its readers now share.

A hub's expiry was [spread over more epochs](bugs/hub-expires-in-one-epoch.md) later.

## One budget

Each buffer had its own limit, and nothing added them up: a quarter of the heap for batches, an eighth for answers, a third for large reads and half for other nodes' calls. That is 121% before any counting. A review found this by reading, and no node was seen to die of it.

Now all of them charge `HeapBudget`, which has three quarters of the heap, and leaves at least 128 MB of a small one. So do [large batches while they are encoded](bugs/encoding-filled-the-heap.md), the epochs that a feed's reader holds, and the credits that wait for the tallies. Those cannot be refused, so they overdraw it, and the others give way.

| Option, compared by reasoning | Why not, or why |
|---|---|
| Smaller limits, which add up to less than the heap | Each use would lose room while the others are idle |
| First come, first served | Questions could shut out batches. Buffered epochs could shut out the very message that counting waits for |
| **A part that is kept for each use, and a shared rest** | Chosen. The largest batch, answer and reply always fit |

The older limits stay, since they divide a use fairly among tokens and peers. The cost is one short lock for each call, batch and chunk of a feed. The tests are `HeapBudgetTest` and `RequestRoomTest`.
A token's half [shrinks with the shared rest](bugs/one-token-held-the-kept-heap.md).

## What is still not bounded

- Clients' connections, tunnels, gateways and the indexes of shard files are outside the budget.
- The buffers of each leader, tally and gateway have fixed sizes, so a small heap holds only so many parts. [A node checks that when it starts](bugs/heap-too-small-for-its-parts.md).
- The block of one shard of a tally. The credits themselves now go [in bulk](credits-in-bulk.md).
- The encoding of batches of up to 10,000 records, at half a megabyte for each of at most 256 threads.
- The deltas on the way forward after a long rewind, [if the disk has filled up meanwhile](bugs/long-rewind-passes-the-budget.md).
