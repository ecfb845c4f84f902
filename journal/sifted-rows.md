# A third look at the core, on `kronecker` and `warm`

## The problem

The core is to have 1.2 times the rate of [the Flink job](flink-peer.md) on every stream. It has [0.8 on `warm`, and 1.1 to 1.2 on `kronecker`](cost-yardstick.md#the-baselines-of-3cb1708c).
**Nothing that we tried gained more than the noise, so the core is unchanged, and the goal is missed.** The race was not run again.

## Where the time goes

These are profiles of `CoreRate` at `4f25cfa1`, with four threads on a very busy machine. `warm` had 100M records and took 0.54 µs for each, and `kronecker` had 10M and took 5.6 µs.

| Share of all samples | `warm` | `kronecker` |
|---|--:|--:|
| Sorting the records | 10% | 1% |
| Searching their rows | 15% | 3% |
| Packing and shipping rows | 10% | 12% |
| Intersecting, with the unpacking and the credits | 21% | 46% |
| Applying | 7% | 10% |
| The JVM's own threads | 8% | 14% |
| The rest, with the experiment's own reading and totals | 29% | 14% |

No loop has more than 8%. One duty of `kronecker` intersected 5.0 million new edges. Their far rows had 738 million numbers, where the shorter row of each pair would have had 384 million.

## What was tried

`EpochCost` ran each variant once, with two parts, on neighbouring cores at the same time. The credits were the same in all. [The patch](../experiments/sifted-rows/README.md) has the first three.

| Intersecting, ns a record | `kronecker`, one duty | `warm` |
|---|--:|--:|
| As it is | 1,156, 1,165 and 1,434, in three runs | 139 |
| A row with one offer is sifted by a bitmap of the far row, and the rest is found by bisection | 1,168 | 130 |
| Also, a row with more offers sifts each far row by its own bitmap. Rows with two offers go the first way | 1,160 | |
| Both, with a set of a quarter of the size | 1,176 | 133 |

| `kronecker`: the longest row that is shipped unasked | Offering, ns | Intersecting, ns | Far numbers, millions | Rounds |
|---|--:|--:|--:|--:|
| 1,024, as it is | 445 | 1,165 | 738 | 143 |
| 256 | 421 | 1,090 | 450 | 155 |
| 64 | 368 | 1,232 | 386 | 166 |

A limit of 256 saves about 6% of those two steps. It was left out: it changes the letters, so it needs a gate, and on a graph beyond memory each row that is asked for costs another read.

## The wrong guess, and what stands in the way

We expected that probing the set waits for the second cache, and that a bitmap in the first would halve it. It saved nothing. Two fifths fewer far numbers saved only 6% of the intersecting, so most of that step goes to each edge and each triangle, and not to each number.

On `warm` the core would have to lose a third of its time. Dropping repeats takes about as much in all, where the peer needs one probe of a set of edges.
Such a set [saved 22%](shard-files.md#by-owner-against-by-neighbour), for twice the memory. It is of no use under retention, where a repeat must renew its edge's age. So we see no way to the goal that would help a real graph (reasoned).
