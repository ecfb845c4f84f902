# What a record costs, and the yardstick for it

A record takes 7 to 11 µs of processor time, spread over two dozen stages, and on the customer's graph it crosses between sites 3.5 times. `bin/suite` gives those sums. It cannot say which stage a change has made cheaper, nor which bytes a new design would save.
`bin/cost` does. It wraps one run of `bin/suite`, so the load and the checks are the usual ones, and it measures any checkout from `3cb1708c` on without changing it.

    bin/cost paced --checkout ../released     # one run, and then the fixed cost
    bin/cost                                  # only the fixed cost

## How it measures

| Figure | Source | What to keep in mind |
|---|---|---|
| Busy cores, each thread's time, and its switches | `/proc`, for the nodes alone | A thread that ends within the window is missing from the threads' table. |
| Stages | async-profiler, sorted by the rules in `bin/stages.py`, and scaled to the busy cores | A stack counts once, for the first rule that it matches. A renamed class falls to its package's row, so keep the rules current. |
| Bytes by kind | An agent that wraps each node's `Network`, and sizes every call to another site | The ledgers' row is what remains of the node's own count, so it includes the frames' headers. That count leaves out ZooKeeper, TLS and TCP. |
| The fixed cost | A second cluster at 5,000 records/s with the usual producers and analysts, from its 60th to its 90th second | The compiler is still busy then. `bin/suite idle` has no clients at all. |

The figures are those of a window, by default from the 20th to the 40th second, and a record's cost includes its share of the fixed cost. Counting the bytes took at most 0.05 cores, which are left out.
With the agent `paced` had 13.9 busy cores, and 13.8 to 14.9 without it in earlier runs of `b87bfda4`. Judge a goal by `bin/suite` in turns, and use `bin/cost` to explain the result.

Counters in the product would have been simpler than an agent, but the released commit has none, and it is one side of every comparison. The agent is built with `modules/verify/benchmarks`, so a change that breaks it fails the build.
Four cores are too few: there ten nodes took about a third of the 30,000 records/s that they were offered, and the profile showed little but their start.

## The baselines of `3cb1708c`

Ten nodes ran on a virtual machine of 32 AMD EPYC cores. **Each figure is of a single run**, and this machine's speed varies, so take turns with `3cb1708c` before claiming a gain. Every cluster's run had `--checkout`, and each loaded one `--depth sample`, with `--without-fixed` for `bin/cost`. Every checked answer was right.

| Figure | Command | `3cb1708c` |
|---|---|--:|
| Peak of `young` | `bin/suite young` | 3.55M/s |
| Peak of `hubs` | `bin/suite hubs` | 1.34M/s, on a busy host |
| Peak of `uneven` | `bin/suite uneven` | 2.62M/s |
| Peak of `kronecker` | `bin/suite kronecker`, here within `bin/cost` | 0.53M/s |
| Peak of `settled` | `TMPDIR=/dev/shm bin/suite settled --capacity 3M --seconds 120` | 3.41M/s |
| Peak of `warm` | `bin/suite warm --load-options="--offer 30M"` | 10.85 and 8.90M/s |
| `carrier` at 2M/s: busy cores; p99; copies between sites | `bin/cost paced` | 13.9; 1.07 s; 1.46 |
| `settled` at 2M/s: the same | `TMPDIR=/dev/shm bin/cost settled --rate 2M --seconds 110 --after 60 --span 40` | 22.0; 1.36 s; 3.49 |
| Fixed cost: busy cores; switches a second | `bin/cost` | 2.95; 30,700 |
| The core against Flink, on 8 cores: `carrier` | `ROUNDS=2 experiments/flink-peer/run.sh carrier:100000000` | 6.10 to 3.96M/s, and 5.75 to 3.80: 1.54 and 1.51 times |
| `warm` | The same with `warm:200000000` | 11.87 to 15.07, and 13.29 to 16.47: 0.79 and 0.81 times |
| `kronecker` | The same with `kronecker:16000000` | 0.91 to 0.84, and 0.88 to 0.73: 1.08 and 1.21 times |

Two of these differ from what was published. `warm` had 14M/s at `aa1a677f`, which was before an idle cluster's first allowance was halved. Its 300M records last only half a minute, so the start may explain that, but it was not tested.
The last race with Flink was at `26aed1b0`, with medians of 2.3, 0.8 and 0.7 times.

The script for Flink lacked the options with which the [last published race](flink-peer.md) had been run by hand. It has them now, so copy it into an older checkout.

### Processor time

An empty cell is under 0.3% of its column, and the sums include what has no row.

| Stage | `settled`, µs/record | `carrier` | `kronecker` | Fixed, cores |
|---|--:|--:|--:|--:|
| Reading pages | 2.07 |  |  |  |
| Lookups | 1.26 | 0.63 | 2.36 |  |
| Rewriting, packing | 1.08 |  |  |  |
| Intersecting | 0.97 | 0.68 | 22.35 |  |
| Network | 0.78 | 0.58 | 4.61 | 0.57 |
| Wake-ups, timers | 0.57 | 0.37 | 2.07 | 0.32 |
| Shipping rows | 0.41 | 0.32 | 7.80 |  |
| Lanes, BookKeeper | 0.40 | 0.48 | 1.28 | 0.46 |
| Alerts | 0.35 | 0.12 | 1.22 | 0.06 |
| Tally: preparing | 0.28 | 0.31 | 0.52 | 0.01 |
| Feeds, dealing | 0.27 | 0.30 | 1.17 | 0.15 |
| Tally: committing | 0.26 | 0.33 | 0.20 |  |
| Credits | 0.26 | 0.57 | 4.90 | 0.01 |
| Compiler | 0.24 | 0.43 | 2.52 | 0.41 |
| Sorting, and the rest of the graph | 0.23 | 0.22 | 1.36 | 0.02 |
| HTTP, parsing | 0.23 | 0.25 | 2.11 | 0.15 |
| Applying | 0.20 | 0.71 | 3.64 | 0.01 |
| ZooKeeper | 0.19 | 0.24 | 1.28 | 0.38 |
| Storing twins, scrubs | 0.19 | 0.05 | 0.23 | 0.03 |
| Sweep | 0.18 |  |  |  |
| Collector | 0.16 | 0.15 | 3.37 |  |
| Tally: the rest | 0.15 | 0.06 | 0.23 | 0.07 |
| Other tasks | 0.13 | 0.06 | 0.41 | 0.07 |
| Questions | 0.11 | 0.05 | 0.58 | 0.08 |
| Change log | 0.08 | 0.10 | 0.35 | 0.01 |
| Gossip, T | 0.05 | 0.04 | 0.22 | 0.05 |
| Files: writes, syncs | 0.05 |  |  | 0.02 |
| **All** | **11.15** | **7.10** | **65.37** | **2.95** |

`kronecker` ran at its peak, which was 0.40M/s in this window, where the whole run took 47.8 µs a record. The kernel had 6.1 of the 22.3 busy cores on `settled`, 2.2 of 14.2 on `carrier`, and 0.95 of the fixed 2.95.
Threads were switched 30,700 times a second at 5,000 records/s, 39,500 times for `carrier` at 2M/s, and 51,900 times for `settled`.

### Bytes between sites

| Kind | `settled`, B/record | `carrier` | `kronecker` | Fixed, kB/s |
|---|--:|--:|--:|--:|
| Ledgers, which hold the second copy, and frames' headers | 5.48 | 6.32 | 6.60 | 89 |
| Records, in the lanes' feeds | 2.37 | 2.36 | 13.13 | 34 |
| Credits | 4.85 | 0.14 | 7.76 | 10 |
| Changes: ages | 2.73 | | | |
| Changes: arrivals | 1.56 | | | |
| Changes: departures | 1.39 | | | |
| Gossip | 0.19 | 0.11 | 0.59 | 200 |
| Scans for rings, questions and the rest | 0.25 | 0.29 | 2.01 | 328 |
| **All** | **18.82** | **9.22** | **30.09** | **661** |

On `settled` the shadows copy the changes of their homes. A record brings 0.22 entries of new ages, 0.14 of arrivals and 0.14 of departures, at 10 to 12 bytes each. What follows for the shadow is reasoned from this table, where one copy is 5.4 bytes:

- **A bit for each record, which replaces only the arrivals, leaves 3.2 copies.** The ages are the largest of the three.
- With no changes crossing at all, 2.43 copies remain, before the bits. So a goal of 2.5 needs ages and departures too, and has almost no room unless the credits shrink.
- `carrier` sends almost no credits, since its shadows compute them. A shadow that stops computing must be sent them.
