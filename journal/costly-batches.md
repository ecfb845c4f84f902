# A batch that is too costly to count

**Problem.** Admission counts records, but a new edge costs about one step for each contact of whichever end has fewer. After 14 million harmless edges, one legal batch of a
million edges among 1,414 subscribers with 10,000 contacts each took 218 CPU-seconds in the old core. An epoch cannot be split, so T stood still meanwhile.

| Option | Why not, or why |
|---|---|
| Spread the batch over later epochs | Its stamp promises that it is in every answer from then on |
| Judge by the batch alone | That batch looks like any clique of its size, which costs an eighth as many steps |
| Ask the graph which edges are new | A look-up for every record before the acknowledgement, across the WAN |
| **Sample 256 records, and ask the tallies for their ends' contacts** | Chosen. One question, and only for dense traffic |

`CostLimit` refuses with 413 when the estimate passes 500 million steps for each part of a duty, and says what size would do. For a costly batch, which has over 1,000 steps a record, the limit is
at most 50 million for each of the node's threads and each part. A resend of a saved batch is never refused, and if the tallies do not answer within a second, the batch is judged by itself. Before it refuses, it [leaves out the edges that the graph has](bugs/dense-repeats-refused.md).

**A trap.** Repeats among a few hubs are cheap, but one of them in the sample would stand for thousands of edges of millions of steps each. So a sampled edge is divided by its
number of records in the batch, and counts for 65,536 steps at most.

**Measured** once, on a local cluster of five nodes and four parts, on a machine at a load of about 90 on 32 cores. That batch was refused in 0.5 s, with the advice to send at most 87,619
records at a time. The first two such pieces closed about 890 million triangles each, and were in the answers after 8.2 and 9.3 s. They cost half of the limit, so on a machine as busy as that one, a batch just
under the limit could still make T older than 15 s. A lower limit would begin to refuse large batches of `kronecker`, whose work is spread over all duties.

## Many costly batches

[Twenty small batches](bugs/small-batches-among-hubs.md) can cost as much as one large one, so every batch is weighed.

| Option | Why not, or why |
|---|---|
| Ask the tallies about every batch | Every acknowledgement would wait for a question, often across the WAN |
| Have the tallies publish their hubs | The list would have to be stored, or found again by a scan after each start |
| **Ask only about dense traffic, and remember the answers for 15 s** | Chosen. A node asks when one edge in 65 links two subscribers who are busy in this batch or in recent samples. If that proves cheap, the producer is trusted for a second |
| Add the steps to a lane's records | Ordinary batches would queue behind costly ones, and one costly batch in every lane is already too much |
| **One backlog of costly batches for the whole cluster** | Chosen. Only they pay the round trip to the node that keeps it |

That backlog may hold what T passes in 3 s, at the speed that it has shown for such batches. So traffic that only looks costly, such as repeats among hubs, soon gets the room that it needs.
The backlog is kept in memory only. If its node dies, the next one begins with an empty one, and until then the first node of another site stands in.

## What it does not catch

- Edges between hubs of far more than 65,536 contacts, and costly edges that are spread over so many subscribers that few of them recur in the samples. The limit on a lane's backlog adapts to those only once T has slowed.
- The first second of costly batches from a producer whose traffic was dense but cheap just before.
- Batches that arrive while the tallies do not answer, unless the node has asked about their subscribers before.
