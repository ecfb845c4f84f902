# A fourth look at the core: larger rounds, and one loop for a far row

## The problem

The core is to have 1.2 times the rate of [the Flink job](flink-peer.md) on every stream, and a cluster twice the peak of `3cb1708c` on `kronecker`. [The third look](sifted-rows.md) had gained nothing.
**The goal against Flink is met on `carrier`, is on the line on `kronecker`, and is missed on `warm`** ([the race](flink-peer.md#at-8da7c736)).

We first counted the work, and then read the machine code of the hottest methods beside their samples.

| One duty of five, on 16M records of `kronecker` | Millions |
|---|--:|
| New edges; triangles | 7.8; 80 |
| Numbers that are packed for shipping | 424 |
| Numbers of far rows that are matched | 1,400 |
| Numbers of near rows that are read for that | 730 |

A plain loop of six instructions took 0.9 ns on this machine, so those numbers need at least 0.15 µs a record (reasoned). They took about 2 µs. No loop had more than 7% of the time.

## What each change gains

`EpochCost` ran the two builds side by side on one core of a very busy machine, with two parts and one duty of five. **Each figure is of one run**, and untouched steps mostly agreed within 5%. All runs of a stream gave the same hash of all credits.

| Change | Stream and steps | ns a record, before and after |
|---|---|--:|
| A far row's block is unpacked, hashed and sifted in one loop, and the set hashes once | `kronecker`, intersecting | 1,219 to 1,085 |
| With that: a shipped row is copied once (`Cargo`), a long row leaves its delta by one copy, long rows are bisected by powers of two (`Bisections`), and growing a list is a method of its own | `kronecker`, offering and intersecting | 2,008 to 1,798 |
| With those: blocks of regions whose triangles another duty credits are skipped (`Sought`) | The same, late in the stream | **2,171 to 1,816** |
| | The same for `warm`, with four parts and all triples | 359 to 323 |
| | `carrier` and `hubs`, without the skipping | No gain |
| Rounds of 16 MB, and of 32 MB, in place of 8 | `kronecker` in epochs of 400,000, on separate cores | **1,991 to 1,828, and to 1,741** |
| A region's few outlying numbers are sorted apart, so the rest take three passes and not five | `carrier`, summing credits | 157 to 143 |

The second and third rows were not timed without those above them.

**Rounds.** A near row is read, and made into a set, once in each round that has an offer for it. [An earlier trial](pass-speed.md) of 32 MB had gained little, probably because its epochs were half as large as a cluster's at its peak.
One node may lead all parts of a small team, so a team's rounds together take at most 64 MB. That gives 32 MB to two parts, 16 to four, and the usual 8 from five on. Rounds shape the letters, so replicas must agree on them. They are large only from format 11 on, and only if the epoch's records lack [the mark of a small heap](bounded-heap.md#passes).

**The set's hash.** It used to mix twice, since a block of numbers crowds into a few cells under an unlucky multiplier. Now each row gets another multiplier, so bad luck lasts for one row.

**What the machine code showed.** Nodes run with little inlining, and a method that has been compiled to over 500 bytes is never inlined. `LongList.reserve` had swallowed its own copying, so every addition to a list made a call. A loop over native memory is neither unrolled nor vectorised, whatever its comment says.

## What failed

| Guess | What happened |
|---|---|
| "Short rows should be bisected in step too" | Looking up `carrier` took 4% to 9% longer. A tight loop that only fetches overlaps more misses |
| "A delta should bisect a long row, and move it with one copy" | Applying took 8% to 10% longer on three streams |
| "A far row should be fetched whole before it is unpacked" | 3% better in one stream, and 2% and 5% worse in two |
| "Finding a row's changes, merging and dropping repeats suffer from their checks and fields" | Rewriting those loops gained under 2%, and was dropped |
| "The first buffer of a strand's rows is copied too often" | No gain from buffers that never grow |
| "Stores hold up later loads on this machine" | A loop in C that compacts was no slower than one that does not |

## Why `warm` still loses

| Share of the core's time on `warm`, with four threads | |
|---|--:|
| Dealing, sorting and looking up the records | 32% |
| Shipping and intersecting the new edges' rows | 28% |
| Applying | 11% |
| Reading the stream, and the totals | 14% |
| The compiler and the collector | 11% |

The peer drops a repeat with one cache miss, in a set of all edges that doubles its memory. The core sorts the record, finds its row, and bisects that in five or six misses, because the same path must serve files.
Lookups without a sort would save at most 9%, and only until a shard's first file or layer. [A set of edges](sifted-rows.md#the-wrong-guess-and-what-stands-in-the-way) is of no use under retention. Both would serve the race and no real graph, so neither was built.

## The copies of `kronecker`

A record crossed between sites 4.7 times at `3cb1708c`, and 6.1 to 7.0 times once [shadows stood by](sketches.md). One copy is 6.3 bytes here.
At `8da7c736`, `bin/cost kronecker --after 10 --span 12 --without-fixed --depth sample --cluster-options='--jvm-warm-up 10'` ran **once** on 32 cores, with no partner. It took 1.03M records/s, at 24.7 µs each and **4.34 copies**. T was at most 5.8 s old, and every checked answer was right.

| In the windows that were measured, which differ | [`3cb1708c`](cost-yardstick.md) | `8da7c736` |
|---|--:|--:|
| Bytes a record: the lanes' feeds | 13.1 | 13.9 |
| Ledgers, and frames' headers | 6.6 | 6.7 |
| Credits | 7.8 | 9.1 |
| Sketches | | 0.8 |
| The rest | 2.6 | 0.8 |
| **All** | **30.1** | **31.3** |
| µs a record: intersecting; shipping; credits; applying | 22.4; 7.8; 4.9; 3.6 | 7.0; 2.2; 2.0; 3.8 |
| All stages | 65.4 | 30.3 |

So the regression was gone in that run, but **we did not find which change ended it**, since the profile of the build that had it was lost to a busy host. No whole changes crossed in this window. On `hubs`, the build that had it sent 3.2 bytes a record of those, of 21.
We had reasoned that the credits were the whole cause, and that 4.7 could not be reached, which was wrong. The likely cures are that a shadow with full processors no longer makes trials, and that stamps are coarse whenever a team is busy.

The ledgers and the lanes take 3.3 copies in any case, since a graph without locality has most edges at most sites. A row of credits goes to its subscriber's two tallies, which is 1.2 crossings on average, and now also to the duty's shadow, which makes 2.2 (reasoned).

| One duty's credits, by the records in an epoch | 200,000 | 400,000 | 800,000 | 3,200,000 |
|---|--:|--:|--:|--:|
| Bytes for each of the cluster's records | 0.96 | 0.66 | 0.44 | 0.18 |
| Bits in a row; of those, for its amounts | 25.6; 6.8 | 25.5; 7.1 | 25.5; 7.5 | 25.7; 8.4 |
| Rows whose subscriber was never credited before | 6% | 9% | 14% | 33% |

So the same subscribers are credited in every epoch, and their numbers take seven tenths of the bytes.

| Option (reasoned) | Credits saved | Why not |
|---|--:|---|
| The shadow computes, as before | 45% | That gives back most of the gain in the peak |
| Longer epochs | 31% for each doubling | A stamp may not be earlier than it is |
| Rows name their subscribers by their places among those of earlier epochs | 56% | Both ends of every feed would keep a list, through restarts and changes of source. A settled graph credits other subscribers in each epoch, and gains nothing |
| The shadow copies only the regions of its own tallies | 27% | When a home site is lost, its shadow would have to rewind for the others |

None was built. A link that would be over 70% full already makes its shadow compute, so the bytes are spent only where there is room.

## What stands in the way

- On `kronecker` the core keeps only 4.8 to 6.6 of its 8 cores busy. `EpochCost` has eight parts wait for their slowest for a sixth of the time.
- A long near row is still read in up to three rounds of an epoch. Keeping its offers until the last would take more heap.
- In a cluster, applying is now the second stage, since shadows do it too.
- Nothing here gained on `hubs`, whose cost is in searching the hubs' slices. Its peak was not timed.
- Large rounds were not timed by themselves in a cluster, nor tried on a node that leads many parts with a heap of just over 2 GB.

## In turn with the release

Three turns of `bin/suite kronecker --depth sample` gave 0.97, 1.41 and 1.33M records/s at `5a194639`, against 0.50, 0.57 and 0.59 at `3cb1708c`. Every recount was right.
But a record crossed between sites 6.9, 6.8 and 5.9 times, against 4.6, 5.0 and 4.2. **So the single profiled run with 4.34 copies misled us,** and that regression stands. We guess that its shadows computed, and that these copied.
