# Many quiet Kafka partitions

One message in each of 1,000 partitions took half a minute to be counted, and T did not show it. Each partition's slice was a batch of its own. A batch costs the site a receipt for two hours, so small ones took turns, 50 a second.
With steady traffic on all 1,000, every message would wait for up to 20 s.

## The options

| Option | Verdict |
|---|---|
| More turns | Not built. A wait of a second needs 1,000 batches a second, or 7 million receipts for one quiet source |
| Save up turns for a burst | Not built. It mends the measurement, and not steady traffic |
| One batch for many partitions | Built |

Slices were kept apart because [a replay must repeat a batch exactly](bugs/kafka-replay-undoes-an-erasure.md), and after a rebalance a consumer may have only some of a batch's partitions.
But it need not repeat the batch. It need only learn for good whether the batch was saved, and the source already had a way: send an empty batch under the same name.

- If that is a conflict, the *bundle* is saved, with this consumer's slices in it.
- If it is acknowledged, the bundle can never be saved. Whoever has its slices then sends each under its own name, as before. So does the first sender, if it is still alive, or if the bundle is too costly.

Three things keep "saved" meaning "all of it is safe":

- A bundle is sent only after its dead letters. Otherwise a replay with better options would skip messages that are in neither place.
- One that loses a partition before it is sent is never sent whole.
- Each replayed part is [held](bugs/every-copy-of-a-lane-is-old.md) by itself. `HeldBatches` keeps one batch under a name, so it would have sent only the first part again.

## The pace

Every slice stays in its partition's metadata for 10 s, and all of that is written at each commit. With n partitions and a turn every g seconds, the bytes committed each second grow as n / g².
So g is 20 ms times the square root of n: 35 ms for 3 partitions, and 0.63 s for 1,000. A commit takes at most 250 partitions, so that it fits Kafka's 1 MB.
The offsets of newly assigned partitions are also read in one request, and not in one each.

## Measured

A broker, three sites of one node and the source shared six busy cores. The topic had 1,000 partitions, with one new message in each. The time runs from the source's "Reading" to a count that has them all, and the builds took turns.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| A batch for each partition | 30.3 s | 29.3 s | 31.8 s |
| Bundles | 2.5 s | 1.8 s | 2.1 s |

The bundles and the single request were not timed apart. The turns alone account for 20 s of the first row.

Then two sources shared that topic while a clique of 44,850 edges arrived in 30 waves. Three times, one of them was killed and started again. The count was exactly 4,455,100 triangles, and every offset was committed.

**Since.** [The cluster keeps the offsets](kafka-offsets.md), so a batch simply moves those of many partitions, and needs no names. The pace is the same.
