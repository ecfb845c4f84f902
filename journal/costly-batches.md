# A batch that is too costly to count

**Problem.** Admission counts records, but a new edge costs about one step for each contact of whichever end has fewer. After 14 million harmless edges, one legal batch of a
million edges among 1,414 subscribers with 10,000 contacts each took 218 CPU-seconds in the old core. An epoch cannot be split, so T stood still meanwhile.

| Option | Why not, or why |
|---|---|
| Spread the batch over later epochs | Its stamp promises that it is in every answer from then on |
| Judge by the batch alone | That batch looks like any clique of its size, which costs an eighth as many steps |
| Ask the graph which edges are new | A look-up for every record before the acknowledgement, across the WAN |
| **Sample 256 records, and ask the tallies for their ends' contacts** | Chosen. One question, and only for a batch that is both large and dense |

`CostLimit` refuses with 413 when the estimate passes 500 million steps for each part of a duty, and says what size would do. With four parts, a batch of under 30,000 records
is never looked at. A resend of a saved batch is never refused, and if the tallies do not answer within a second, the batch is judged by itself.

**A trap.** Repeats among a few hubs are cheap, but one of them in the sample would stand for thousands of edges of millions of steps each. So a sampled edge is divided by its
number of records in the batch, and counts for 65,536 steps at most.

**Measured** once, on a local cluster of five nodes and four parts, on a machine at a load of about 90 on 32 cores. That batch was refused in 0.5 s, with the advice to send at most 87,619
records at a time. The first two such pieces closed about 890 million triangles each, and were in the answers after 8.2 and 9.3 s. They cost half of the limit, so on a machine as busy as that one, a batch just
under the limit could still make T older than 15 s. A lower limit would begin to refuse large batches of `kronecker`, whose work is spread over all duties.

## What it does not catch

- Many smaller batches at once. The limit on a lane's backlog counts records, and adapts only once T has slowed.
- Edges between hubs of far more than 65,536 contacts, and costly edges whose ends each occur fewer than eight times in the batch.
- It takes every distinct edge for a new one, so it may refuse a large, dense batch of edges that the graph already has.
