# A second attempt on the pass

## The problem

`carrier` at 2M records/s kept 14.3 cores busy at `80197733`, and the target is 8. [The first attempt](pass-speed.md) had saved a tenth of the pass. This one looked for work that need not be done at all.
**It saved about a fifth of the core's time on `carrier`, and nearly a third with twenty parts.** The core is a third of a cluster's work, so we reason that this is one core of the fourteen. No cluster was timed with these changes alone.

| In a profile of that run, on 32 cores | Share |
|---|--:|
| Looking up and shipping rows | 10% |
| Intersecting | 10% |
| Applying changes | 9% |
| Tallies | 7% |
| Credits | 5% |
| Tasks, network, tunnels, logs, the compiler, the collector and the rest | 59% |

## How it was measured

`EpochCost`, in [experiments/core](../experiments/core/README.md), ran on a very busy machine, where runs side by side differed by a tenth or more. **Builds that are pinned to the same core at the same time share the noise**, and their untouched steps mostly agree within 4%, though applying varies by a tenth.
So compare only the two figures in a cell. Sharing a core also makes all of them up to half larger. Each is one run, and every run of a stream gave the same hash of all credits.

*Young* is 15M records of `carrier`, all in deltas. *Layered* is the last two fifths of 16M, with rows that lie in a file, a layer and a delta. `warm` is layered too, with 40M, and `kronecker` has 6M. There are two parts, unless a row says otherwise.

| All steps, ns a record | `dac018bd` | With the changes |
|---|--:|--:|
| Young | 1,365 | 1,104 |
| Young, with twenty parts | 1,423 | 1,005 |
| Layered | 2,106 | 1,742 |
| `warm` | 823 | 699 |

## Each change by itself

| Change | Step | ns a record, before and after |
|---|---|---|
| A batch of rows keeps to one shard, so each layer has a loop of its own, and an empty one costs nothing | Looking up and offering | Young **283 to 239**; layered 956 to 914 |
| The rows that a lookup has found are shipped without finding them again | The same | Young 370 to 353; layered 973 to 940 |
| Runs are read in their page, and not from a copy | The same | Layered 1,011 to 976 |
| A page's directory is searched once for a row | The same | Layered 758 to 722 |
| Short rows are intersected many pairs at a time, with their layers unmerged (`RowPairs`) | Intersecting | Young 230 to 220; layered **820 to 725** |
| A set chains its numbers, so that filling it never branches | The same | `kronecker` 4,242 to 4,013 |
| A long row enters its set unmerged | The same | `kronecker` 3,434 to 3,370, which may be noise |
| A set hashes in a loop of its own, which the compiler vectorises | The same | `kronecker` **3,370 to 3,052** |
| Long rows travel as blocks of 4-byte offsets, which it vectorises too | The same | `kronecker` **3,052 to 2,737** |
| A row is scattered to the slices of hubs without a sort. Two changes that gained nothing were timed with it | The same | `storm` 1,533 to 1,437 |
| Changes are valued, hashed and credited in plain loops | Finishing | Young **58 to 43**; layered 64 to 48 |
| A row's only change is inserted without a merge | Applying | Young 280 to 253; layered 245 to 212. Both are within that step's noise |
| A delta counts its vacant words as they arise | The same | Young 216 to 203; layered 185 to 169 |
| A small delta grows by one copy. It also takes 2% to 4% less memory | The same | Young 202 to 189; twenty parts **225 to 194** |
| Credits travel between parts unsorted, and are sorted once | Splitting and summing | Eight parts **128 to 73**. On separate cores: two parts 102 to 85; twenty **235 to 100** |

Unsorted credits take 8 bytes each within a site, where packed ones took about 3, and a subscriber's repeats travel too. On `warm` they therefore lose, with 40 ns against 34. A part with over half a million still packs them first.
Their order depends on a replica's layers, so two leaders' shares now have the same sum, but not always the same bytes. A block is usually about a seventh larger than a list, and `kronecker` takes 113 rounds in place of 109.

These were kept although **they gained nothing that we could measure**:

- A table of ranges for `Homes`. It also replaces a search through all prefixes of over three digits, which the reference topology lacks.
- Records go straight to their strands' lookups, which removes a step and a copy.
- A search fetches its last 32 cells at once, a single neighbour is searched for without unpacking, a directory is fetched once for a page, and a credit is read from one word.

A small tally now takes slabs of an eighth of the size, because up to half of its memory lay unused. That was not measured.

## In a cluster

With these changes and many others, `8de9ebd5` has [1.56 times the baseline's peak on `young`, and 1.41 times on `kronecker`](../docs/performance.md#on-one-machine). Earlier, `d8051cd4` had taken 3.20, 3.24 and 3.23M records/s of `young`, against 2.53, 3.00 and 2.96. `warm` and the other workloads were not timed.

Both peaks keep only 24 cores busy in the nodes, against the baseline's 26. On `kronecker` T still grows 16 to 19 s old, and a record still crosses between sites more often than broadcasting would take it.

The core also ran once against [the Flink peer](flink-peer.md), on four cores of a very busy machine and with the short streams above. Their answers agreed. It took 2.27M records/s of `carrier` against 2.02, 6.08 of `warm` against 9.19, and 0.55 of `kronecker` against 0.47.
That does not replace the race on a quiet machine, but the goal of twice the peer's rate on `warm` is plainly missed.

## The roofline

We read the compiled code of the hottest loops, with `perf` and `gdb`. Two limits explain most of the time.

- **Instructions.** A busy core ran about 6 to 10 of them a nanosecond, and our estimates of their number were a third too low. Probing a set took 23 for a number, and unpacking a list 22. A rare call in a loop makes the compiler spill all its variables, so crediting a contact takes about 150.
- **Cache lines.** In C, overlapped misses took 8 to 13 ns each on huge pages, and 10 to 25 on small ones. Sorting the addresses made no steady difference. By our count a young record needs 13 lines, half of them for fresh garbage. That is 150 ns of the 600 to 800 that the core takes when it has a core to itself.

The other three quarters lie in some forty loops of 1% to 3% each. Halving them would take a pass that is written as a few fused loops, in a language without bounds checks.

## What failed

[experiments/pass-loops](../experiments/pass-loops/README.md) has three of these.

| Guess | What happened |
|---|---|
| "The Vector API pays on `kronecker`" | Gathering and compressing a set's cells took intersecting from 2,962 to 2,841 ns, and gained nothing on `carrier`. The compiler's own vectors had taken the rest, and unpacking a block waits for memory. That is too little for an incubating module and a second loop |
| "A duty wastes two fifths of a far row on regions that the near row lacks" | Skipping those blocks took 1,205, 1,341 and 1,104 ns, against 1,186, 1,318 and 1,104, on 16M records. It was merged on a gain that was noise, and taken out again |
| "A delta's probes should begin at the start of a cache line" | The same story: 334 ns against 333 for lookups, and 274 against 274 for applying |
| All rows travel as gaps of 4 bytes | 2,486 against 2,454 ns on `kronecker`, and 252 against 233 on young. A running sum cannot be vectorised |
| Each layer of a near row is sifted by the far row, before they are merged | It gained as much as `RowPairs` on layered rows, and nothing on young ones |
| "The accesses to native memory are too deep to inline" | The JDK's internal `Unsafe` spared the compiler a quarter of its time, and the loops nothing |
| "Loop counters that are spilt to vector registers cost ten cycles" | We did see them. But `-XX:-UseFPUForSpilling` gained 3% at most, and loops without safepoints little more |
| The tally probes without branches, and packs several values for one store | Its time fell by 12%, and so did that of every untouched step in that run. In a profile the probing was slower |

## What is left

The tally, its windows and the door are as they were. No shorter way to the target is known inside a site.
The one large item is that both sites compute. If the shadow copied a young graph's results, a cluster would save about an eighth, by the profile above. That costs 20 bytes a record between sites, where only 11 are allowed in all.
