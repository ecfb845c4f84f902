# Rows of fixed width, and tighter half pages

## The problem

On [`settled`](cost-yardstick.md#processor-time), half of a record's 11 µs goes into the store: 2.07 for reading pages, 1.26 for lookups, 1.08 for rewriting, and 0.97 for intersecting. A probe with rows of four bytes a neighbour had made lookups twice as fast, and new edges three times.
The rule was to take that layout if `settled` gained 15%. The least that a lookup can cost is about two cache misses, which overlap in a batch: some 50 ns.

Except on 32 cores, the figures here are measured on a busy machine, on which one thread was about half as fast as on a quiet one. The two sides of each comparison ran side by side, unless it says otherwise.

## Fixed width in the files lost

The probe had no pages and no layers. [The patch](../experiments/flat-rows/README.md) puts such runs into the real files.

| `FileCost`, three turns | Elias-Fano | Fixed width |
|---|--:|--:|
| Bytes an entry | 3.97 | 5.12 |
| Reading a row, ns an entry | 8.5 to 8.7 | 4.2 to 4.5 |
| Rewriting, ns an entry | 54 to 55 | 43 to 44 |
| A lookup, ns | 519 to 528 | 526 to 531 |

So the probe's faster lookups had not come from the width. A lookup spends its time on finding the row, walking its runs and finding its age.

Two nodes then took `settled` with 250,000 subscribers at 200,000 records/s, once with each layout, one after the other. The second run's other stages were about 7% slower, and it had 251 refusals.

| µs a record | Elias-Fano | Fixed width |
|---|--:|--:|
| Reading pages | 0.88 | 1.16 |
| Lookups | 1.02 | 1.13 |
| Intersecting and shipping | 1.46 | 1.31 |
| Rewriting and packing | 0.89 | 0.78 |
| **These together** | **4.25** | **4.38** |

The last two rows gain about 0.4 µs at equal speed, which is 4% of a record, and more reads take it back. Shipping a row by copying it could add 0.2 µs more, by reasoning. That is far from 15%, so it was not merged, and not timed on a disk or on 32 cores.

## The half pages had the lookups' cost

Beyond memory, a lookup goes to a [half page](beyond-memory.md). That exists only in memory, so it may have any layout, and needs no format. It had been laid out like a whole page, in which a short row pays 10 bytes for its place and 9 for each run.

Now all of a page's edges are ordered by their *larger* ends (`graph.HalfPage`). The rows then share one run for each country, and an edge is one cell with its row, its age and the lower bits of its number. A lookup takes two dependent reads, and walks no runs.

| One duty's shard of `settled` | 2M subscribers, before | After | 900M, before | After |
|---|--:|--:|--:|--:|
| Bytes an edge, where the file has 10.0 and 12.0 | 5.52 | **4.65** | 7.29 | **5.07** |
| A lookup without layers, ns | 546 | **225** | 572 | **213** |
| Making a copy, µs | 12.5 | 24.1 | 14.1 | 25.6 |

So at the real size, the same memory holds 1.44 times as many edges. That matters most where twins race, and a node looks up twice the files. With a layer above the file, `FileCost` has 330 ns a lookup, against 525 in whole pages.

**The price** is a copy that takes twice as long, which 35 lookups of that page repay. A cold cache would pay it all in its first epochs, so only one lookup in four was allowed to make a copy. Most are now [made in the background](reading-ahead.md). The sweep reads whole pages again, since it [reads each only once](one-reading.md).
Rows whose numbers each lie in a narrow range of their own would take more room than before. A page whose copy would be larger than itself gets none.

## On 32 cores

`TMPDIR=/dev/shm bin/cost settled --rate 2M --seconds 76 --after 50 --span 20 --without-fixed --depth sample` ran in turn on `7816f4d3`, and on the same without three changes: these half pages, [fewer rounds](few-rounds.md), and the reading ahead that is described below. They were not timed apart, and nor was the peak. Every checked answer was right.

| | Without | With |
|---|--:|--:|
| µs a record, in the window | 11.27, 11.04, 11.10 | 10.19, 10.36, 10.66 |
| Lookups | 1.27, 1.26, 1.34 | 0.95, 0.95, 1.01 |
| Reading and copying pages | 1.96, 1.89, 2.02 | 1.72, 1.84, 1.86 |
| The median leader's computing, % of the time | 84, 77, 76 | 64, 62, 64 |
| p99 after the first minute, s | 1.35, 1.34, 1.46 | 1.22, 1.31, 1.26 |
| Refusals, from the first second on | 3,458, 130, 815 | 453, 338, 555 |

That is 7% of a record, and far from the half again that the peak should gain. The first run with the changes took 100 s longer, with all cores busy, and its load began that much later. We did not find out why.

## What else was tried

| Idea | Result |
|---|---|
| Sorting every bucket of a copy | 32 µs a copy. Only buckets of over eight cells are sorted now |
| Unpacking a run in two plain loops | No gain: 7.9 to 8.7 ns an entry, against 7.7 to 9.8 |
| Native memory without any check | No gain in rewrites or lookups, and at most a tenth in reading rows |
| Deltas that only append | Not built. A probe saved a quarter of the core on `carrier`, by applying an edge within its pass. But a shadow that traces has no pass, and rewinds rely on a pass that changes nothing |

## What stands in the way

What is left is flat. In a profile, no loop of the store has over 1.5% of the time, except for the kernel's reads. A record needs 0.2 scattered pages for the two rows of its share of the changes, and no cache of this size can hold those.
A rewrite still takes every entry apart, and its dates are a fifth of that.

## Waiting for the disk less often

At the real size on crowded hosts, a part took 150 ms for 20,000 records while its processors were mostly idle, and a read took 2.3 ms. So what counts there is how many batches of reads follow each other, and not how many pages they have. By the code there were three needless kinds:

- Lookups read ahead only within a shard, of which a part has dozens.
- Passes read ahead only the first page of each row, and nearly every shard had a row that went on into the next.
- A long row was searched by itself, with a batch of its own.

Now each reads ahead as far as its cache goes. For a long row, it unpacks the offered row early, and asks for just the pages that could hold those numbers. In `ReadAheadTest`, a cold epoch on 32 shards with one cache takes 5 batches, where it took 55. A real part has eight caches, and so at least eight batches for each step, on several threads. That this was the delay is reasoned, and was not yet measured at the real size.
