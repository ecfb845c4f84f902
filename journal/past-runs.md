# Past runs

This page keeps the runs from `95b56b5` on, the bad ones too, newest first. [Performance](../docs/performance.md) has the present figures, and the version in memory, `80fd9a5`, has [a page of its own](first-performance.md).
"Now" and "target" are those of each run's time. The workload `aged` and the class `Preload` have since given way to [`settled`](settled.md), so those commands need a checkout of `7af7dd32`.

## Version 0.3.0

`89176b4e` and the last release, `3cb1708c`, took turns on 32 AMD EPYC cores, with the release first. Both ran under the suite of `89176b4e`:

```sh
TMPDIR=/dev/shm bin/suite RUN --depth sample --checkout BUILD --seed S --load-options="--seed S"
```

The seeds were 101 to 103 for `young`, `paced` and `uneven`, 201 to 203 for `warm` and `hubs`, and 301 to 303 for `kronecker`. Each of those three groups had a fresh virtual machine.
`settled` had one turn, with `--rate 2M --seconds 100`, the default seed and each build's own driver. In both builds its pace did not change, 10.0M edges arrived and 10.2M departed.
The data lay in memory, because ten nodes on one virtual disk [measure that disk](record-cost.md#the-other-workloads). The table of the next section was taken on a disk.

A cell lists its runs in order. These are all 38 runs. None failed, and every sampled count was right. At a peak more is offered than is let in, so the p99 includes the wait of refused batches.

| Run | Build | M records/s | µs a record | Busy cores | Cores that the host took | p99, s | Oldest T, s | Refusals | Copies between sites |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `young` | `3cb1708c` | 3.29, 4.06, 3.68 | 7.2, 6.0, 7.0 | 21.8, 21.9, 23.1 | 0.4, 0.0, 0.1 | 19.38, 18.39, 30.49 | 7.2, 6.2, 8.5 | 13801, 14973, 17163 | 2.04, 2.20, 2.31 |
| `young` | `89176b4e` | 4.76, 5.80, 5.28 | 4.9, 4.4, 4.7 | 20.8, 21.6, 21.6 | 0.4, 0.0, 0.2 | 26.73, 21.57, 22.81 | 9.2, 6.8, 7.8 | 6893, 7025, 10911 | 2.44, 2.04, 1.90 |
| `paced` | `3cb1708c` | 2.00, 2.00, 2.00 | 6.8, 6.4, 6.8 | 13.5, 12.7, 13.4 | 0.0, 0.0, 0.0 | 1.10, 1.07, 1.09 | 1.2, 1.1, 1.2 | 0, 0, 0 | 1.46, 1.47, 1.58 |
| `paced` | `89176b4e` | 2.00, 2.00, 2.00 | 5.1, 5.1, 5.2 | 10.1, 10.1, 10.3 | 0.0, 0.0, 0.0 | 1.06, 1.09, 1.12 | 1.2, 1.1, 1.2 | 0, 0, 0 | 2.07, 2.07, 2.11 |
| `uneven` | `3cb1708c` | 2.82, 3.14, 3.00 | 7.1, 6.6, 6.9 | 18.5, 18.6, 18.9 | 0.1, 0.0, 0.1 | 14.91, 11.16, 15.59 | 6.6, 5.0, 5.8 | 11782, 7395, 9500 | 2.35, 2.09, 2.32 |
| `uneven` | `89176b4e` | 4.15, 3.75, 4.03 | 4.6, 5.3, 4.7 | 16.7, 17.6, 17.1 | 0.0, 0.1, 0.0 | 12.36, 13.69, 11.09 | 4.6, 4.8, 4.9 | 3396, 6538, 3897 | 1.86, 1.87, 1.87 |
| `warm` | `3cb1708c` | 10.17, 10.41, 12.11 | 1.7, 1.8, 1.5 | 15.2, 15.4, 15.7 | 0.0, 1.7, 0.0 | 10.91, 13.46, 8.83 | 5.7, 7.5, 4.2 | 90, 4147, 1950 | 1.72, 1.74, 1.75 |
| `warm` | `89176b4e` | 12.80, 12.28, 13.05 | 1.5, 1.5, 1.4 | 13.6, 15.8, 15.7 | 0.1, 0.0, 0.0 | 9.39, 10.64, 9.31 | 5.5, 6.5, 5.5 | 1917, 2814, 989 | 1.61, 1.65, 1.63 |
| `hubs` | `3cb1708c` | 2.21, 2.00, 2.23 | 11.8, 11.8, 11.5 | 23.9, 22.0, 24.0 | 0.1, 0.8, 0.0 | 32.42, 17.05, 21.35 | 6.3, 5.9, 6.5 | 23486, 14746, 17693 | 2.69, 2.76, 2.73 |
| `hubs` | `89176b4e` | 3.30, 3.53, 3.28 | 7.9, 7.3, 7.8 | 23.4, 22.7, 22.7 | 0.1, 0.0, 0.0 | 22.59, 24.95, 25.96 | 6.6, 6.3, 5.9 | 18632, 16365, 20139 | 2.41, 2.58, 3.32 |
| `settled` | `3cb1708c` | 2.00 | 10.3 | 20.5 | 0.1 | 1.28 | 1.4 | 14 | 3.48 |
| `settled` | `89176b4e` | 2.00 | 9.4 | 18.8 | 0.0 | 1.41 | 1.5 | 0 | 2.41 |
| `kronecker` | `3cb1708c` | 0.45, 0.56, 0.59 | 50.2, 45.6, 43.2 | 21.2, 23.7, 23.8 | 2.7, 0.6, 0.1 | 51.28, 48.03, 41.07 | 7.5, 10.6, 9.3 | 15705, 14223, 13774 | 5.35, 4.98, 5.14 |
| `kronecker` | `89176b4e` | 1.17, 1.35, 1.28 | 21.3, 18.8, 19.3 | 22.2, 22.3, 21.7 | 0.5, 0.1, 0.1 | 26.00, 20.62, 20.87 | 5.8, 6.2, 4.9 | 7211, 4907, 5074 | 4.70, 6.59, 6.58 |

The host took more from the release, which flatters the ratios of `warm`, `hubs` and `kronecker`. In their quiet third turns, those are 1.08, 1.47 and 2.17.
The peak of `settled`, `stragglers`, `investigating`, `bin/benchmark` and `80fd9a5` were not run in these turns.

## Later builds of format 11

**Against the last release.** The newer build's third turn of `young` and `paced` failed for [an unknown reason](record-cost.md#the-whole-against-the-release), and the host took over a core during the release's first.

| Run | Figure | `3cb1708c` | `a15bb063` | Ratio | Goal |
|---|---|--:|--:|--:|---|
| `young` | M records/s | 2.90, 3.16, 3.62 | 4.60, 4.55 | 1.45 | 1.7, missed |
| `kronecker`, at `5a194639` | M records/s | 0.50, 0.57, 0.59 | 0.97, 1.41, 1.33 | 2.33 | 2, met |
| | Copies between sites, **which rose**; broadcasting is 4 | 4.6, 5.0, 4.2 | 6.9, 6.8, 5.9 | 1.50 | |
| `paced`, at 2M/s | Busy cores | 13.4, 14.0, 13.5 | 10.2, 10.5 | 0.77 | 0.55, missed |
| | p99 from record to answer, in seconds | 1.21, 1.11, 1.16 | 1.08, 1.10 | 0.94 | 1, met |
| | Copies between sites, **which rose** | 1.46, 1.56, 1.54 | 2.07, 2.07 | 1.34 | 3 copies, met |

**A sudden load.** `bin/benchmark --rate 2M --seconds 60` has no warm-up. Its p99 is 1.45, 1.33 and 1.24 s at `0466eb77`, against 4.30, 4.24 and 3.81 s at `3cb1708c`, the last release.

**Slow machines.** At `bb78937b`, `stragglers` has a p99 of 2.8 s and `crowded` of 3.1 s, with no refusal. Each is [one shortened run](steady-twins.md#on-the-yardsticks) at 2.25M/s, and misses the goal of 2 s, mostly in the first 8 s of the trouble. On `stragglers`, `3cb1708c` has [17 to 27 s](stragglers.md#is-it-valid), with refusals.

**A death at 2.2M/s.** The p99 through it was 2.8, 2.9 and 3.9 s for [three different nodes](failover.md), with no refusal, at `5d3ee25c`. The goal is 3 s.

**Against a Flink job,** the counting core of `8da7c736` has [1.35 to 1.58 times the rate](flink-peer.md#at-8da7c736) on `carrier`, 0.89 to 0.95 on `warm`, and 0.97 to 1.35 on `kronecker`. The goal is 1.2.

## An early build of format 11

**Against the last release.** The newer build had only two turns, and the host took 1.1 cores during the release's first `young`. Every goal here is missed, except those for the p99 and the copies of `paced`.

| Run | Figure | `3cb1708c` | `94469532` | Ratio | Goal |
|---|---|--:|--:|--:|--:|
| `young` | M records/s | 2.92, 3.09, 3.30 | 4.16, 3.53 | 1.24 | 1.7 |
| `kronecker` | M records/s | 0.56, 0.49 | 0.80, 0.75 | 1.48 | 2 |
| | Copies between sites, **which rose**; broadcasting is 4 | 4.8, 4.6 | 6.1, 7.0 | 1.39 | |
| `paced`, at 2M/s | Busy cores | 14.2, 14.6, 14.7 | 11.1, 10.9 | 0.75 | 0.55 |
| | p99 from record to answer, in seconds | 1.12, 1.11, 1.08 | 1.14, 1.08 | 1.00 | 1 |
| | Copies between sites, **which rose** | 1.50, 1.55, 1.46 | 2.10, 2.07 | 1.39 | 3 copies |

## The builds of formats 9 and 10

These tables compare builds on the way to `3cb1708c`, here called the last release, with `7af7dd32`, the release of format 8. The method is that of [the performance page](../docs/performance.md#on-one-machine).

**Peaks in memory**, in M records/s. More was offered than was let in, so batches waited or were refused.

| Run | `7af7dd32` | The last release | Its commit | Ratio | Goal | µs a record, before and now | Copies between sites; broadcasting is 4 |
|---|--:|--:|---|--:|---|--:|--:|
| `young` | 2.31, 2.76, 2.34 | 3.66, 3.43, 3.77 | `8de9ebd5` | 1.56 | 2, missed | 11.7 and 7.1 | 2.3 and 2.1 |
| `warm --load-options="--offer 30M"` | 6.69, 10.09, 9.26 | 14.17, 15.24, 14.32 | `aa1a677f` | 1.55 | 2, missed | 2.7 and 1.6 | 1.5 and 1.7 |
| `warm --seconds 45 --load-options="--offer 40M"`, with its 300M records changed to 900M in `bin/suite` | 8.43, 10.32, 10.68 | 14.26, 13.92, 15.75 | `bb1b59ae` | 1.38 | 2, missed | 2.4 and 1.5 | 1.5 and 1.7 |
| `kronecker` | 0.40, 0.38, 0.39 | 0.60, 0.48, 0.55 | `8de9ebd5` | 1.41 | 1.5, missed | 70 and 47 | 6.3 and 5.1 |
| `hubs` | 1.32 | 2.04 | `77b9bf38` | 1.55 | 1.5, met once | 19.9 and 12.8 | 3.2 and 2.7 |
| `storm` | 1.09 | 1.25 | `77b9bf38` | 1.15 | 1.5, missed | 25.4 and 19.6 | 3.8 and 3.3 |
| `one-region` | 1.09 | 1.49 | `77b9bf38` | 1.37 | 1.5, missed | 18.6 and 12.3 | 5.0 and 3.9 |
| `uneven` | 2.20 | 2.92 | `77b9bf38` | 1.33 | 1.5, missed | 10.7 and 7.1 | 3.4 and 2.4 |

The host was busier during the baseline's `hubs`, `storm` and first run of each `warm`, and during the last release's second `young` and `kronecker`. On `warm` the last release refused little or nothing, so the driver may have been a limit. On `kronecker`, `80fd9a5` is faster than both, at 0.82 to 0.94M/s.
T was at most 8.6 s old, except on `kronecker`, with 16 to 19 s. `8de9ebd5` and `aa1a677f` are from before `810e6227` halved what an idle cluster lets in at once. In 30 s of `kronecker`, [that change](#a-smaller-first-allowance) keeps T within 10.5 s, and lets in 5% less.

**At 2M records/s, and idle.** Nothing was refused. The host was busier during each build's first `paced`.

| Run | Figure | `7af7dd32` | The last release | Its commit | Goal |
|---|---|--:|--:|---|---|
| `paced` | Busy cores | 23.3, 20.5, 20.3 | 14.9, 13.8, 13.8 | `b87bfda4` | 8, missed |
| | p99 from record to answer, in seconds | 5.72, 1.31, 1.21 | 1.57, 1.08, 1.09 | | 1.3, met in two of three |
| | Bytes a record between sites | 11.8, 9.2, 9.1 | 9.3, 9.2, 9.2 | | 11, met |
| | Bytes of memory for an edge | 222, 222, 223 | 118, 119, 118 | | Half, just missed |
| | Bytes of disk for an edge | 198, 208, 208 | 208, 207, 207 | | |
| `steady --seconds 120` | Busy cores | 12.1 | 8.0 | `77b9bf38` | |
| | p99 in seconds | 1.43 | 1.41 | | |
| | Bytes a record between sites, **which rose** | 8.7 | 13.1 | | |
| `idle` | Busy cores | 2.23 | 1.35 | `b87bfda4` | 1, missed |

The long `carrier`, the peak of `steady`, the overloads and `slow-machine` have no figures for the last release on this machine.

**A graph beyond memory.** `settled` has 224 million edges, with retention and departures, and memory for a quarter of its files. The command is `TMPDIR=/dev/shm bin/suite settled --seconds 120`.
The files lie in memory, because ten nodes on one virtual disk took only 0.06M records/s. So this measures processors, and not disks.

At a fixed `--rate`, `bb1b59ae` held **2.5M records/s with no refusal**, and a p99 of 1.6 s. The baseline held 0.9M/s, with a p99 of 2.8 s, and had [refused batches at 1.1M/s](settled-speed.md#with-no-refusals). That is 2.8 times, in one run each, and meets the goal of 2.5.

The table has peaks after the first minute, with refusals. The median is **2.7 times the baseline's best run**, and the goal is 2.5. The baseline's other two runs had a change of pace, and the first a busy host too.

| Figure | `7af7dd32`, with `--capacity 1100k` | `ae9d1cd4`, with `--capacity 3M` |
|---|--:|--:|
| M records/s | 0.78, 1.21, 0.79 | 2.83, 3.23, 3.54 |
| µs a record | 30.2, 20.3, 29.8 | 9.4, 8.3, 7.7 |
| Copies of a record between sites | 5.97, 5.98, 5.91 | 3.35, 3.31, 3.19 |
| Bytes a record rewritten | 516, 341, 516 | 98, 91, 88 |
| Deltas, MB | 1,063, 1,065, 1,066 | 632, 635, 636 |
| Bytes of memory for an edge | 10.8, 10.6, 10.7 | 11.1, 11.0, 11.0 |
| Bytes of shard files for an edge | 50.8, 50.5, 50.8 | 55.9, 56.4, 56.3 |
| Bytes of disk for an edge | 96, 103, 94 | 153, 155, 159 |

**More machines.** This is `carrier` at `77b9bf38`, from an empty graph, on machines of 8 cores with default settings. These are peaks, so more was offered than was let in. The watched subscribers' counts were right, and the whole graph's were not checked.

| Machines | Seconds | M records/s | Oldest T, s | Busy cores |
|---|--:|--:|--:|--:|
| 10, with 100 million subscribers | 300 | 6.1 | 5.8 | 45 |
| 40, with 400 million | 300 | 16.7 | 9.6 | 112 |
| 40 that grew from 10, with 400 million | 225 | 13.0 | 7.3 | 105 |

Four times the machines take 2.7 times the rate, which misses the goals of 3.2 times and 25M/s. The forty took 25M/s in their best 30 s, and 7.6M/s for 50 s while all their files were first rewritten.
Growing took 16 s on that young graph, at 3M/s, with no refusals and a p99 of 2.9 s. The grown cluster keeps its four parts, and reached 78% of the other's rate, against a goal of 80%.

[Against a Flink job](flink-peer.md), the counting core of `26aed1b0` has 1.6 to 2.6 times the rate on `carrier`, 0.8 to 0.9 on `warm`, and 0.6 to 0.75 on `kronecker`.

**What users call.** `bin/time-calls` makes up call records, times each call against ten local nodes on the 32-core machine, and checks the counts. A command's time includes its start, and an ingest's lasts until its records are counted. These are seconds, in **one run each**, with `--records 800000` and cold nodes.

| Call | Small input | `7af7dd32` | `463406fb` | Large input | `7af7dd32` | `463406fb` |
|---|--:|--:|--:|--:|--:|--:|
| `count FILE` | 1,000 records | 1.4 | 0.9 | 800,000 | 1.3 | 1.7 |
| `ingest` of CSV | 1,000 | 2.4 | 2.4 | 800,000 | 4.5 | 4.5 |
| `ingest` of Parquet | 1,000 | 2.9 | 2.8 | 800,000 | 4.3 | 4.6 |
| Python's `ingest` | 1,000 | 1.1 | 1.0 | 800,000 | 3.1 | 2.1 |
| `kafka` | 1,000 in 1,000 partitions | 34.7 | 4.9 | 800,000 in 12 | 4.4 | 4.6 |
| `subscriber` | 1 number | 1.3 | 1.4 | 1 hub | 1.4 | 1.3 |
| Python's `subscribers` | 125 | 0.2 | 0.2 | 99,963 | 12.2 | 2.1 |
| `triangles` | 61 | 1.5 | 1.7 | 13,034 | 4.0 | 3.8 |
| `export subscribers` to CSV | 572 rows | 2.4 | 2.0 | 400,644 | 3.4 | 1.9 |
| The same to Parquet | 572 | 2.7 | 2.2 | 400,644 | 3.9 | 2.6 |
| Python's `export` | 572 | 0.8 | 0.8 | 400,644 | 1.8 | 1.7 |
| `export edges` | 3,084 | 2.5 | 2.6 | 2.5M | 7.4 | 7.8 |

## A smaller first allowance

The builds took turns at `bin/suite --depth sample kronecker --seconds 30` on 32 cores. The second is a trial of the change that became `810e6227`. Every sampled answer was right.
The rate counts what was let in, so it includes the backlog at the end.

| Figure | `b87bfda4` | With half the allowance |
|---|--:|--:|
| Oldest T, in seconds | 18.6, 16.7, 16.4 | 10.5, 9.0, 9.0 |
| M records/s | 0.77, 0.79, 0.82 | 0.71, 0.77, 0.75 |
| Copies of a record between sites | 6.34, 4.86, 6.34 | 5.05, 5.95, 4.57 |

## Builds of format 9 against the baseline

Ten nodes ran on one machine of 32 cores. `127c404c` had the experimental rule for admission.

**Peaks in memory.** The baseline and `8de9ebd5` took turns at `bin/suite --depth sample young kronecker`. The median rates are 1.56 and 1.41 times the baseline's, which misses the goals of 2 and 1.5. On `kronecker`, `80fd9a5` was faster still.
More was offered than was let in, so both builds refused batches. Each run was recounted for a sample of subscribers, and all of those 8,158 to 20,019 checks a run were right. The host was busier during the newer build's second turn.

| Figure | `young`: `7af7dd32` | `8de9ebd5` | `kronecker`: `7af7dd32` | `8de9ebd5` |
|---|--:|--:|--:|--:|
| M records/s | 2.31, 2.76, 2.34 | 3.66, 3.43, 3.77 | 0.40, 0.38, 0.39 | 0.60, 0.48, 0.55 |
| µs a record | 11.8, 10.2, 11.7 | 7.1, 7.6, 6.9 | 68, 72, 70 | 44, 52, 47 |
| Copies of a record between sites; broadcasting is 4 | 2.90, 2.30, 2.24 | 2.16, 1.97, 2.13 | 6.27, 5.84, 6.27 | 4.89, 5.29, 5.14 |
| Bytes a record between sites | 17.7, 13.9, 13.6 | 13.1, 12.0, 12.9 | 39.6, 36.9, 39.6 | 31.0, 33.5, 32.5 |
| Bytes of memory for an edge | 203, 205, 205 | 104, 102, 103 | 327, 329, 328 | 167, 168, 168 |
| Bytes of disk for an edge | 188, 197, 186 | 193, 182, 198 | 234, 233, 234 | 223, 229, 225 |
| Oldest T, in seconds | 7.2, 6.2, 6.0 | 7.6, 8.1, 8.6 | 21.7, 22.3, 23.7 | 16.2, 19.4, 17.3 |
| p99 in seconds, with the wait to be let in | 20, 23, 22 | 28, 31, 27 | 77, 81, 79 | 50, 63, 55 |

**At 2M records/s, and idle.** The baseline and `127c404c` took turns at `bin/suite --depth sample paced`, and each ran `bin/suite idle` once. A third fewer cores are busy, which misses the goals of 8, and of one when idle.
Nothing was refused. Each run was recounted for a sample of subscribers, and all of those 11,043 to 13,174 checks a run were right. The host was busier during the baseline's first run.

| Figure | `7af7dd32` | `127c404c` |
|---|--:|--:|
| Busy cores | 21.4, 19.2, 19.3 | 13.3, 14.0, 13.1 |
| µs a record | 10.6, 9.6, 9.7 | 6.6, 7.0, 6.6 |
| p99 from record to answer, in seconds | 2.71, 1.12, 1.15 | 1.07, 1.16, 1.29 |
| Bytes a record between sites | 9.3, 9.1, 9.1 | 9.3, 9.3, 9.2 |
| Bytes of memory for an edge | 222, 223, 222 | 118, 119, 118 |
| Bytes of disk for an edge | 205, 209, 205 | 207, 207, 207 |
| Busy cores when idle | 1.86 | 1.25 |

**The other runs** have figures only for the two yardsticks. Each row is `bin/suite RUN`, and every count that was checked was right.

| Run | Figure | `80fd9a5` | `7af7dd32` |
|---|---|--:|--:|
| `kronecker` | M records/s | 0.82, 0.93, 0.94 | 0.41, 0.44, 0.41 |
| | Copies of a record between sites | 3.02, 2.98, 3.02 | 5.58, 6.02, 6.00 |
| `warm`, with a driver that [was the limit](settled.md#the-driver-was-limiting-warm) | M records/s | 8.13, 11.67, 12.05 | 7.90, 8.36, 8.18 |
| `warm --depth sample --load-options="--offer 30M"` | M records/s; µs and bytes between sites a record | | 9.66; 2.6 and 7.3 |
| `paced`, at 2M records/s | Busy cores | 20.0, 15.9, 16.7 | 21.0, 18.3, 18.7 |

The long `carrier`, `uneven`, the overloads and `slow-machine` have no figures on this machine yet.

**A graph beyond memory.** `settled` has 224 million edges, with retention and departures, and memory for a quarter of its files. The two builds took turns at `TMPDIR=/dev/shm bin/suite settled --seconds 120`, with `--capacity 1100k` for the baseline and `3M` for `ae9d1cd4`.
The files lie in memory, because ten nodes on one virtual disk took only 0.06M records/s. So this measures processors, and not disks.

At a fixed `--rate`, `127c404c` held **2.8M records/s with no refusal**, and a p99 of 1.7 s. The baseline held 0.9M/s with a p99 of 2.9 s, and refused batches at 1.1M/s. [Each rate was run once](settled-speed.md#with-no-refusals). That commit had an experimental rule for admission, so this release may refuse batches sooner.

In the table, the median rate is **2.7 times that of the baseline's best run**. Its other two had a change of pace, and the first a busy host too. These are peaks after the first minute, while more was offered than was let in, and so both builds refused batches.
The counts of the whole graph and of the watched subscribers were checked, departures included, but surges and other lists were not. All of those 30,695 to 34,841 checks a run were right.

| Figure | `7af7dd32` | `ae9d1cd4` |
|---|--:|--:|
| M records/s | 0.78, 1.21, 0.79 | 2.83, 3.23, 3.54 |
| The same in the worst 15 s | 0.54, 0.99, 0.69 | 2.70, 2.94, 3.28 |
| µs a record | 30.2, 20.3, 29.8 | 9.4, 8.3, 7.7 |
| Seconds that the cores waited for the host, in all | 135, 2, 5 | 13, 1, 5 |
| Copies of a record between sites | 5.97, 5.98, 5.91 | 3.35, 3.31, 3.19 |
| Bytes a record between sites | 30.3, 33.6, 31.6 | 17.4, 17.0, 16.2 |
| Bytes a record rewritten | 516, 341, 516 | 98, 91, 88 |
| Deltas, MB | 1,063, 1,065, 1,066 | 632, 635, 636 |
| Bytes of memory for an edge | 10.8, 10.6, 10.7 | 11.1, 11.0, 11.0 |
| Bytes of shard files for an edge | 50.8, 50.5, 50.8 | 55.9, 56.4, 56.3 |
| Bytes of disk for an edge | 96, 103, 94 | 153, 155, 159 |
| M edges that arrived | 3.9, 6.0, 4.4 | 13.8, 16.8, 16.6 |
| M edges that departed | 3.4, 6.9, 3.9 | 18.8, 18.6, 18.8 |
| `pace changes` | 1, 0, 1 | 0, 0, 0 |

## A settled graph, before its dates were preloaded

These are single runs of `TMPDIR=/dev/shm bin/suite settled --capacity 750k`, in turn, on one machine of 32 cores.

| Build | M records/s | µs a record | Bytes a record: between sites, rewritten | Deltas, MB | Bytes an edge: memory, shard files | Edges that arrived, departed | Window |
|---|--:|--:|--:|--:|--:|--:|--:|
| `7af7dd32` | 0.91 | 25.5 | 32, 325 | 1,052 | 10.7, 50.7 | 6.2M, 5.9M | 12.4 h |
| `773ffc12`, with entries of format 9 but no dates preloaded | 1.39 | 17.1 | 28, 246 | 1,054 | 10.6, 50.6 | 8.6M, 5.9M | 12.4 h |

## The two yardsticks on a young graph

They took turns on one machine of 32 cores. Every count that was checked was right.

| Run | Figure | `80fd9a5` | `7af7dd32` |
|---|---|--:|--:|
| `young`, but with 140M records | M records/s | 2.92, 4.62, 4.25 | 2.56, 3.24, 3.13 |
| | Copies of a record between sites; broadcasting is 4 | 1.30, 1.28, 1.29 | 2.78, 3.05, 2.28 |
| | Bytes of memory for an edge | 64, 64, 64 | 204, 203, 208 |

## From 10 machines to 40

`carrier` at `7af7dd32`, on virtual machines of eight cores, with the reference delays and caps, packets of up to 60,000 bytes, and no loss or TLS. Each row is one step of about 40 s, and the last of its run without refusals. Every count that was checked was right.

| Machines | M records/s | p99, s | Busy cores | Bytes a record between sites | At the next step |
|--:|--:|--:|--:|--:|---|
| 10 | 5 | 2.8 | 42 | 15.7 | 6M/s with 5 refusals and a p99 of 8.2 s |
| 10 | 5 | 3.9 | 34 | 10.0 | 5.6M/s of 6 |
| 40 | 12 | 3.0 | 85 | 8.7 | 9.6M/s of 16 |
| 40 | 8 | 2.6 | 68 | 8.7 | 7.2M/s of 12, at 22.7 bytes a record |

## With several threads in a part

These are figures for a cluster without faults, after [the changes to a pass](strands.md).

**On the twenty machines** described below, at `26aed1b0`, each figure is one run from a cold start. The links' caps were shared with one other cluster. The first 20 to 70 s are left out of the p99.
The targets ask for five minutes, and **only two of these runs were that long**.

| Run | Target | Measured | Checked | |
|---|---|---|---|---|
| `carrier` at 2M records/s for 330 s | A p99 of 1.5 s, on 18 busy cores, with 1.5 copies, and no refusals | A p99 of **1.82 s**, on 18.0 cores, with **1.63** copies, and no refusals. Four runs of about a minute, three of them at earlier commits, had 1.46 to 1.77 s | 87,761 counts of watched subscribers | partly |
| `carrier` in steps of 40 or 50 s | 7M/s | 4M/s with a p99 of 1.75 s, on 26 cores. 5M/s with no refusals, but 5.2 s. At 6M/s it fell behind after 20 s, on 37 cores of 80 | 55,570 such counts | missed |
| `hubs` at 2M/s for 150 s | A p99 of 3 s | 1.99 s, with no refusals, on 31 cores | In full | met so far |
| `carrier --no-locality` for 100 s, with `locality` set to 0 | The same | 1.73 s, with no refusals, and 3.0 copies | In full | met so far |
| `steady` with a retention of 60 s, for 370 s | The same, and level for five windows | 1.92 s, with no refusals. From the second window to the sixth, memory grew from 71 to 77 GB, and **the disks from 5 to 14 GB**. The run was shorter than the 960 s of history that they keep | **No**; the recount ran out of memory | partly |
| `storm` for 100 s | A p99 of 3 s | 2M/s for 70 s, and then 1.6 to 1.9M/s while the hubs were joined. A p99 of 7.6 s, and 105 refusals | In full | missed |
| `one-region` for 100 s | The same | 2M/s for 60 s, and then 1.5 to 1.9M/s, with refusals. On machines of which one was three times as slow, it took 1.5M/s | In full; not the second | missed |

Every count that was checked was right. No run filled even two thirds of the cores: [the slowest machine of a team sets the pace](strands.md#where-the-limit-is-now).

**On one machine** of 32 cores, `bin/suite` took the commit before these changes in turn with `26aed1b0`. Every run was recounted in full, and was right. The host was much busier during the first run of `8ae86f45`.

| Build | `carrier`, M records/s | Its copies between sites | `kronecker`, M records/s |
|---|--:|--:|--:|
| `8ae86f45` | 1.64, 2.38, 2.45 | 2.2 to 2.6 | 0.28, 0.37, 0.38 |
| `26aed1b0` | 2.86, 2.53, 3.03 | 1.8 to 1.9 | 0.38, 0.40, 0.39 |

The peak is still below that of the version in memory. Ten nodes took 160M records of `carrier` as fast as they were let in, and the builds took turns. These six runs were **not recounted**.

| Build | M records/s | Processor seconds | Cores that the host took |
|---|--:|--:|--:|
| `80fd9a5`, all in memory | 1.91, 3.30, 4.07 | 1,676, 1,166, 1,015 | 7.8, 2.5, 0.0 |
| `d1b4b4c4` | 2.37, 2.64, 3.08 | 1,549, 1,465, 1,392 | 4.7, 3.3, 0.8 |

That is **0.80 times** between the medians, and 0.76 between the quietest runs. The target is 1.2.

**The core against Flink** is [ahead only on `carrier`](flink-peer.md), at 1.6 to 2.6 times. It has 0.8 to 0.9 times the rate on `warm`, and 0.6 to 0.75 on `kronecker`.

## With epochs of 250 ms

The default epoch was 100 ms until [it was made longer](larger-epochs.md).

**On one machine** of 32 cores, ten nodes took 160M records of `carrier` as fast as they were let in. Two builds took turns for three rounds, and every run was recounted in full, and was right.

| Builds | Older build, M records/s | Newer build | Ratio of the medians | Target |
|---|--:|--:|--:|--:|
| `7b2bb8de`, with epochs of 100 ms, and `c0bd2843` | 1.60, 2.24, 1.91 | 2.90, 2.63, 3.07 | 1.5 | |
| `80fd9a5`, all in memory, and `cadd7d14` | 2.44, 3.36, 3.75 | 2.26, 2.56, 2.83 | **0.76** | 1.2 |

The host was busier during the two slow runs of `7b2bb8de`. Between the quietest run of each build, the ratio is 1.3. At that peak, the newer build sent 2.2 copies of a record between sites, and the older 1.8 to 2.2.
Ten idle nodes keep 2.0 cores busy, where they kept 2.6. The target is one.
In one run of `bin/suite` each, both recounted in full, `storm` peaked at 1.04M/s, and a cut of 30 s at 2M/s took 49 s to catch up.

**On the twenty machines** described below, each figure is one run. The first is at `fe85f85c`, and was recounted in full.
The others are short runs at slightly earlier commits, and **their answers were not recounted**. [Evidence](evidence.md#faults-at-the-full-rate) has the runs with faults.

| Run | Target | Measured | |
|---|---|---|---|
| `carrier` at 2M records/s for five minutes | A p99 of 1.5 s, on 18 busy cores, with 1.5 copies | No refusals, and a p99 of 1.72 s, on 20.6 cores, with 1.66 copies. Before, 27.6 cores in a shorter run | missed |
| `carrier` at its peak | 7M/s for five minutes | 5M/s for 50 s, with no refusals and a p99 of 4.3 s. A second run fell behind after 30 s. Overloaded, it takes 3 to 4M/s | missed |
| `steady`, with retention | 2M/s with a p99 of 3 s, and level for five windows | 2M/s with a p99 of 1.6 s, on 15 cores | too short to tell |
| `storm` | 2M/s with a p99 of 3 s | About 2M/s for 45 s, and then 1M/s while hubs were joined | missed |
| `one-region` | The same | 1.15M/s | missed |
| `carrier` with `--memory-mb 250` | The same, with 500 MB | 0.95M/s | missed |

## Faults and overload

These runs used the twenty machines described below, and shared their hosts and the caps of their links with up to two other clusters. Each figure is one run. [The journal](capacity.md) has the causes, and what lost.

**`carrier` at 2M records/s.** The run with the power loss and the outage of three minutes was verified: all 94,590 counts of watched subscribers were right, and 9,988 others were not recounted. The other runs were not verified.

| Fault | Target | Before | Now | |
|---|---|---|---|---|
| A lane's leader is killed | T at most 5 s old | 5.4 s | 7.1 s. We changed nothing that aims at this | missed |
| Power fails everywhere | Fresh 45 s after the start, and for good | 61 s, after killing every process | 41 s, and it stayed fresh. Batches were still refused 110 s after the start, with the death of a node in between | met |
| A site is down for three minutes | Fresh 30 s after its start, and for good. The other sites then refuse nothing | | 12 s, and then at most 5.2 s old. No refusals at the others, in the minute until their load ended | met |
| A site is down for ten minutes | The same | | 12 s, and then at most 6 s old. **Every site refused from 44 s on.** That was an earlier build, whose copies did not give way to a late T, and the run was not repeated | missed |
| The same, at `0e14c899`, but the lost site's driver gave up, so only 1.6M/s came | The same | | Fresh within 10 s, then at most 4 s old, and redundant after 100 s. The other sites refused 507 attempts in the first 50 s | nearly, at that rate |
| A site is cut off for 90 to 100 s | The same | 7 s, and then 13 s old again. Every site refused for as long as we watched | 7 s, and then at most 4.6 s old. One other site refused 316 attempts | nearly |

**An overload is not shown to be cheaper.** Offered 7 or 8M records/s, the cluster took between 2 and 7M/s from one stretch to the next, with the old rules and with the new, as its slowest machine allowed. In a lasting overload a slow site still falls behind, and its leaders start again.

**Faults during an overload.** `storm` was offered at 2M records/s, of which the cluster could count about 1M/s from its 100th second on. The schedule follows [the earlier runs](evidence.md#combined-faults-on-separate-machines),
but the traffic differs, and there was no TLS and no erasure. The build had one more rule of admission, which [was not kept](capacity.md#an-overload). `tercet verify` found none of 136,529 counts wrong, and did not recount 11,174. It still failed, because we stopped the drivers before their stream had ended.

| At | Fault | Limit | Measured | |
|--:|---|---|---|---|
| 46 s | A voter loses power for 15 s, while a link is dead | T at most 15 s old | 9.0 s | held |
| 75 s | 24 bits flip at one site. Then a node loses power, and returns with a disk that is 80 s old | The same | 10.1 s | held |
| 145 s | A site is cut off for 22 s, while another's clocks are 3 hours ahead | Fresh 300 s after the cut, and 60 s after the step | 40 s and 50 s | held |
| 223 s | Power loss everywhere. Bits flip at one site, and a node at another returns empty | Fresh 300 s after the start | 78 s | held |
| 347 s | A site is lost, and retired 35 s later | Fresh 30 s after the command | **74 s** | missed |

Once T was fresh, it never went stale without a new fault. While the site was away, the others were let in at their last measured rate, and two duties that had lost a site counted more slowly than that.

## Beyond memory

These runs are on the twenty machines described below, with [the changes for a graph on disk](beyond-memory.md), at `dc8fea73` or shortly before. Each is one run, offered 2M records/s.
The budget includes the tallies, and the heap was 2 GB. Another process held the spare memory, which left the kernel a cache of 200 to 700 MB. The target is 2M/s for five minutes with a p99 of 3 s, and **both workloads miss it**.

| Run | At first | Later | Reads a record | Checked |
|---|---|---|--:|---|
| 10 billion `aged` edges, in 2,785 MB a node, which is 24% of their files | 2M/s for 140 s, with no refusals, and 2.8 s at worst from record to answer | Once rewrites had begun, 1.5 to 1.8M/s, with refusals. The whole 330 s averaged **1.87M/s** | 0.4; the target is 1 | 100,830 counts, all right |
| The same, with a little less cache | 2M/s for three minutes, with no refusals, but 15 s at worst | The whole 350 s averaged 1.90M/s, with refusals | 0.45 | 104,309 counts, all right |
| `carrier` with `--memory-mb 500` | 2M/s up to 0.22 billion edges, with no refusals, and 3.4 s at worst after its first minute | **1.0 to 1.7M/s**, with refusals. It was stopped at 0.43 billion edges, short of 0.5 | 0.2, of 12 pages each | **Not recounted** |

Before, `aged` took 0.8M/s at 2.4 reads a record, and `carrier` 0.95M/s at 0.1 billion edges in half of that budget. The files take 25 bytes an edge for `aged`, which is dense. A sparse graph takes about 64.
Shadow sites copy in these runs, so 17 bytes a record crossed the links on `aged`, and 28 on `carrier`. The limit is [the slowest machine of a team, while it rewrites](beyond-memory.md#where-the-limit-is-now).

## With epochs of 100 ms

Unless a row says otherwise, a run is on five sites of four virtual machines with four cores each. The links have the delays and caps of the
[reference network](../README.md), an MTU of 1500, 0.1% loss and 10 ms of jitter, and the kernel has [the shipped settings](../deploy/sysctl.conf). There are three replicas of each part (a cluster now has [four](bugs/death-at-a-lone-shadow.md)), eight parts, 40 analysts, and no TLS.
The load is open loop, and timed from when each batch was due. Each figure is **one run**, at a commit from `95b56b5` to `c5959c3`. The machines' speed varies up to twofold, and their fsync takes under a millisecond.

The runs of rows 1 to 4, 7 and 8 are at `b7a5d97c`, and differ in three ways. Each link's cap held for every machine, and not for a whole site. The MTU was 1500 only between sites.
And up to seven clusters ran at once on shared hosts, so **they may have slowed each other**. Those on four cores kept 60 s of history, not 960.

| | Run | Target | Measured | |
|---|---|---|---|---|
| | `carrier` at 2M records/s for 70 s, of which the first 20 are left out | No refusals; p99 of 2 s from record to answer | None; p99 of 1.75 to 1.83 s by site, and 1.99 s at worst; 27 cores busy. The counts were not recounted | met |
| 1 | 100 billion edges, with files of twice the machines' memory, at 2M/s | As above; 32 bytes of disk and 6 of process memory an edge | Written straight to files from a formula: 23.6 bytes of disk and 3.9 of memory. But it took only **[about 1M/s](#a-graph-larger-than-memory)**, with refusals, and on a trial build | missed |
| 2 | 10 billion edges through the front door | The global count and a sample exact | [Both exact](#ten-billion-edges-through-the-front-door), after 43 minutes. The edges came sorted by caller | met |
| 3 | Rate against machines, up to 100 or more | 3.2 times for 4 times the machines; 50M/s | **[2.0 to 2.1 times](#rate-and-machines)**, up to 3.0M/s on 80 machines of two cores. On 150 it fell to 2.4M/s | missed |
| 4 | Adding and removing machines, and a new plan, at 2M/s on full disks | Each finishes, copying 1.3 times the least; no refusals; p99 of 3 s | [No refusals, and little copying](#changing-shape). Adding had a p99 of **3.6 s**, and **removing ended only after the load did**. The disks were filled with a dummy file | missed |
| 5 | The node that leads a lane is killed at 2M/s; three runs | T at most 5 s old; the slowest acknowledgement 5 s | T **6.0, 5.2 and 6.9 s**; acknowledgement 4.4, **6.6 and 6.0 s**. In the last, its replicas were whole again 52 s after the kill, with no operator | missed |
| 6 | A site is down for two minutes, on 10 billion edges at 500,000/s | Everything answered; fresh 30 s after `site retire` | Fresh after 0.8 s. The load had ended half a minute before. Of the answers, only a subscriber of that site was looked at | met, at that rate |
| 7 | Power loss everywhere at 2M/s, on 10 billion edges | Fresh 60 s after the start | [47 s](#ten-billion-edges-through-the-front-door), under records that were all repeats. Earlier, 54 s at 500,000/s, and 28 s on 0.1 billion. On 100 billion and cold machines of two cores, **3 minutes** | met, on a light load |
| 8 | `hubs`; a batch that is too costly | The busiest node within 1.5 times the mean; a refusal with advice | [1.13 times](#hubs-retention-and-alerts), but with **refusals** at 2M/s while the hubs grew; [refused in 0.5 s](costly-batches.md) | met |
| 9 | One machine against `80fd9a5`; the core against Flink; the WAN | No slower; 3 times the rate on `warm`; 1.5 copies | [A fifth more cores, and a p99 of 1.3 s against 1.0](#on-one-machine); [0.6 to 0.9 times](flink-peer.md); 1.52 copies | missed |

## A graph larger than memory

**On 20 machines,** 10 billion edges took 24 bytes of disk and 5.9 of memory each. They had a degree of 200, and 95% of the records were repeats drawn evenly from the whole graph, so no cache could help. (A sparse graph takes more: about 64 bytes of disk an edge.) The files took 7 to 14 GB on each machine of 16 GB,
and were read past the kernel's cache. Each node had `--memory-mb 3000` and a heap of 2 GB, and was resident in 2.5 to 3.1 GB.

Offered 1M records/s, the cluster took 0.8M/s and refused the rest, with T at most 6.9 s old. Each machine made 80,000 to 115,000 reads a second, which is all that these virtual disks give. That is **2.4 reads a record**,
so 2M records/s needs about 4.8M reads a second: 50 such disks, or a few NVMe drives at each site. At 500,000/s T was 1.2 to 1.6 s old. The global counts that could be checked against the formula, 4,391 of them, were right.

**On 150 machines** of two cores and 8 GB, 100 billion such edges took 2.36 TB, which is 1.9 times their memory, and the nodes were resident in 0.39 TB. This was a trial build, which keeps three nodes of each site [free of replicas](large-sites.md).
It had 27 parts and epochs of 200 ms. No run was free of refusals, so none was kept up for ten minutes.

| Offered | State of the cluster | Taken |
|--:|---|--:|
| 2M/s for 90 s | Every file was being rewritten, because the preload had dated it 1970 | 0.9M/s |
| 2M/s for 30 s | The rewrites were still going on | 1.5M/s |
| 1M/s for 190 s | Restarted with those rewrites turned off, and reading its files back | 0.4M/s at first, then about 1M/s |

As the drivers sampled it, T stayed within 8 s. In the last run the processors were half idle, and a disk made at most 20,000 reads a second: [the parts were waiting for one node](large-sites.md#one-hundred-billion-edges).
Between the last two runs, all nodes were killed under load, and started with no warm-up. They answered after 22 s, but T moved only after 107 s, and was fresh after 188 s.

The drivers of the first and the last run were stopped, so their answers could not be checked. The first run's records were therefore sent again, and from then until after the restart, 47,875 counts were held against the formula, the watched subscribers' included.
Six differed, all from before that resending had ended, when the graph still had records that no history showed. The rest were right.

## Ten billion edges through the front door

The workload `sorted` with a density of 3 is a circle of 303,030,303 subscribers, each joined to the next 33. It came as fast as it was let in: 3.8M records/s on average, falling from about 5.5M to 3M as the files grew. T was at most 6.3 s old.
The cluster ended with **9,999,999,999 edges and 159,999,999,984 triangles**, as the formula says, in 29 bytes of disk an edge. The watched subscribers were recounted at every T that was answered, and all 619,863 counts that could be checked were right.
In random order, each edge would have cost reads of its own, and the run would have taken hours.

Then the stream began again at 2M/s, and all nodes were killed and their caches dropped. No unsynced writes were lost. After the start, answers came in 16 s, T moved in 41 s, and it was within 15 s in 47 s. Every count stayed right.

## Rate and machines

`carrier`, as fast as it was let in, on machines of **two** cores, with one part for each machine of a site. Each graph began empty, and fitted in memory. The rate is over the whole run, of 57 to 134 s.

| Machines | 10 | 20 | 40 | 80 | 150 |
|---|--:|--:|--:|--:|--:|
| Records a second | 1.06M | 1.50M | 2.25M | 2.98M | 2.40M |
| Oldest T | 5.9 s | 5.5 s | 6.2 s | 5.9 s | 5.7 s |

The watched subscribers were recounted, and were right. An [earlier trial on 150](leaders.md#what-went-wrong) had never published a T.
The large clusters were about half idle, because a duty's parts go in step, and [all wait for the busiest node](large-sites.md).

## Changing shape

One run of `carrier` at 2M/s for 480 s, which ended with 0.49 billion edges and had no refusals. A dummy file made the disks 75% to 81% full, so room was never short, and a replica was only about 0.25 GB.

| Change | Took | Copied | Record to answer: p99, worst |
|---|--:|---|--:|
| A new plan: one region's own triangles go to another duty | 127 s | One class | 1.6 s, 1.8 s |
| From 20 machines to 25 | 40 s | 21 replicas of 120; a fifth is 24 | **3.6 s**, 4.0 s |
| Back to 20, without five old ones | 31 s for two, 125 s for a third, and **266 s** for the others | 27 replicas; they held 25 | 2.3 s, 3.0 s in the first 127 s; then **3.3 s**, 3.9 s |

The last two replicas were complete only 10 and 20 s after the load had ended. The likely cause is that a young graph is nearly all in its change log, which a new replica must apply while it grows.
The watched subscribers were recounted, and were right. Of the questions, 6% got no answer, probably because the drivers went on asking the removed nodes.

## Hubs, retention and alerts

All at 2M records/s.

| Run | Record to answer: median, p99 | Refusals | Busy cores | Checked |
|---|--:|--:|--:|---|
| `carrier`, seconds 100 to 400 | 1.38 s, 1.77 s | 0; 731 in the first 20 s | 21 to 26 | A sample |
| Its seconds 100 to 200 | 1.28 s, 1.63 s | 0 | 21.4 | |
| The same seconds, on the same machines, with no scans for alerts | 1.29 s, 1.75 s | 0 | 22.0 | A sample |
| `hubs`, seconds 60 to 145: ten hubs reach 5M contacts, and are joined | 3.6 to 5.0 s, **26 s** | **74,239** | 35 | In full |
| Then one hub is erased, in 102 s | 1.73 s, 3.07 s | 0 | | In full |
| Retention of 60 s | **It fell behind after 135 s**, and one site took 15% to 97% of its share | Many | 38 | No; it was stopped |
| The same on 40 machines and 16 parts: seconds 60 to 150 | 1.75 s, **3.8 s** | 0 | 55 | A sample |
| Its seconds 150 to 400, in which it took **1.46M/s** | 35 s, **115 s** | 784,373 | 60 to 65 | A sample |

- **Alerts** cost less than two runs differ by. With 60 s of history, a scan looks back less far than usual.
- **Hubs.** The busiest node used 1.13 times the mean processor time, and 1.17 times while the hubs were joined. T was at most 7.1 s old, and at most 3.2 s during the erasure.
- **Retention misses its target.** With so short a window, most records of `carrier` are new edges, and as many leave, which is [several times the work](retention.md#at-full-rate). On 40 machines T stayed within 7.4 s, and one batch was refused for two minutes, until its driver gave up.
  Memory was level, at 101 to 117 GB from the second window on. The disks were still growing in the seventh, by 6 GB a minute against 20 at first.

In these runs, every count that was checked was right.

## On one machine

`bin/benchmark --rate 2M --seconds 30` on 32 cores, from a cold start, with ten nodes. The builds took turns for three rounds, and each cell has all three. Every run was recounted in full, and was right.
The machine's host was busy through the first round, and for the first two builds in the second.

| Build | Busy cores | Taken, M/s | Record to answer: median, s | p99, s | WAN copies |
|---|--:|--:|--:|--:|--:|
| `80fd9a5`, all in memory | 19.9, 18.5, 15.0 | 1.99, 1.99, 1.99 | 1.0, 0.9, 0.8 | 2.6, 1.7, 1.0 | 1.30, 1.31, 1.31 |
| `7d44bf9e`, before [these changes](one-machine.md) | 21.0, 22.2, 23.4 | 1.22, 1.45, 1.99 | 10.6, 8.1, 0.9 | 32, 28, 3.1 | 2.99, 1.86, 2.21 |
| `13a95362`, after them | 19.5, 17.9, 17.7 | 1.95, 1.99, 1.99 | 1.4, 0.9, 0.8 | 4.0, 1.4, 1.3 | 1.71, 1.79, 1.71 |

Only the two slow runs of `7d44bf9e` had refusals. Seven more runs of about `13a95362` had a p99 of 1.3 to 1.4 s on a quiet host (four), and of 2.7, 6.0 and 6.7 s on a busy one, the last with 17 refusals. They took 1.54 to 1.90 copies.

So on a quiet host the new storage needs about a fifth more processor time than the old for a graph that fits in memory, and on a busy host it falls behind sooner. It has three replicas where there were two, and applies an edge to a delta and a log at each.

## To reproduce

On one machine, `bin/suite` runs the workloads, checks every answer and prints a table. With `--checkout` given twice and `--rounds 3`, two builds take turns.
`bin/benchmark --rate 2M --seconds 60` is a single run. On many machines, use [these scripts](../experiments/machines/README.md), or [deploy](../docs/deployment.md) the nodes with `--jvm-warm-up 15`, and run one driver at each site:

```sh
tercet load -c DIR --site oslo --start-at MS --records 1200M --rate 2M --seconds 70 --warm-up 20 --history oslo.jsonl.gz
tercet load --report *.jsonl.gz --timeline
tercet verify *.jsonl.gz --clock-error-ms 50
```

With an operator's token, a driver also records the settings of retention, the cluster's seed and the list of erasures, if any edge has left. `verify` then recounts the departures too, except for the workload `aged`.

For ten billion edges through the front door, give the drivers `--workload sorted --density 3 --records 10000000020 --rate max --timeout 900`.

For the large graph, first run `bin/jmh dev.tercet.benchmarks.Preload CONFIG 100000000 NODE DATA MS` on each machine, with the same present time for MS. It takes under three minutes. Then give the drivers `--workload aged --subscribers 100M`.

## The settled graph, with only the new entry

Both builds ran `TMPDIR=/dev/shm bin/suite settled --capacity 750k`, in turn.
The median rate is 1.2 times the baseline's, but **the ranges overlap, so these runs do not settle the gain**. The host was busier during every run of `d8051cd4`.
The baseline's graph has no dates or preloaded deltas. More edges arrived than departed, most of all in the fastest run, which was therefore too easy.
The counts of the whole graph and of the watched subscribers were checked, departures included, but surges and other lists were not. All of those 38,710 to 42,159 checks a run were right.

| Figure | `7af7dd32` | `d8051cd4` |
|---|--:|--:|
| M records/s | 0.92, 0.83, 0.96 | 1.62, 1.11, 0.90 |
| The same in the worst 15 s | 0.37, 0.51, 0.53 | 1.33, 0.75, 0.47 |
| µs a record | 25.3, 28.3, 23.8 | 15.6, 21.1, 26.3 |
| Seconds that the cores waited for the host, in all | 20, 16, 16 | 62, 296, 148 |
| p99 in seconds, while more is offered than is let in | 30.8, 32.7, 28.0 | 16.5, 27.3, 25.6 |
| Copies of a record between sites | 5.74, 5.99, 6.12 | 4.87, 5.28, 4.92 |
| Bytes a record between sites | 30.9, 33.8, 32.1 | 25.8, 28.6, 28.0 |
| Bytes a record rewritten | 336, 348, 328 | 193, 218, 233 |
| Bytes of memory for an edge | 10.7, 10.7, 10.6 | 10.4, 10.6, 10.7 |
| Bytes of shard files for an edge | 50.7, 50.7, 50.7 | 56.3, 56.3, 56.4 |
| Bytes of disk for an edge | 101, 99, 102 | 114, 107, 107 |
| Deltas, MB | 1,057, 1,049, 1,053 | 1,060, 1,059, 1,046 |
| M edges that arrived | 6.2, 6.0, 6.7 | 10.0, 7.2, 7.1 |
| M edges that departed | 5.8, 5.9, 5.9 | 5.9, 5.8, 5.9 |
| `pace changes` | 0, 0, 0 | 0, 0, 0 |

## Settled, before the passes had strands

The builds took turns at `TMPDIR=/dev/shm bin/suite settled`, with `--capacity 750k` for the baseline and `2M` for `5d066eac`.
The median rate is 1.25 times the baseline's, and the newer build won each pair, but **the ranges overlap, so these runs do not settle the gain**. [An earlier turn](layers.md) on a busier host gave more.
The builds did not do the same work. The baseline had more arrivals than departures, and its graph has no dates or preloaded deltas. Two runs of `5d066eac` had twice as many departures as arrivals, and the second was not steady.
The counts of the whole graph and of the watched subscribers were checked, departures included, but surges and other lists were not. All of those 37,735 to 42,856 checks a run were right.

| Figure | `7af7dd32` | `5d066eac` |
|---|--:|--:|
| M records/s | 1.10, 1.43, 0.98 | 1.20, 1.78, 1.38 |
| The same in the worst 15 s | 0.97, 1.20, 0.57 | 0.85, 1.14, 0.95 |
| µs a record | 22.3, 17.1, 24.5 | 20.5, 14.3, 18.1 |
| Seconds that the cores waited for the host, in all | 10, 2, 2 | 2, 13, 3 |
| p99 in seconds, while more is offered than is let in | 24.4, 19.1, 28.5 | 21.0, 16.3, 18.5 |
| Copies of a record between sites | 6.07, 5.63, 5.82 | 3.76, 3.58, 3.70 |
| Bytes a record between sites | 32.4, 29.5, 30.2 | 20.2, 18.7, 19.8 |
| Bytes a record rewritten | 318, 302, 324 | 167, 145, 157 |
| Bytes of memory for an edge | 10.6, 10.8, 10.6 | 10.7, 10.8, 10.9 |
| Bytes of shard files for an edge | 50.7, 50.8, 50.8 | 54.8, 56.1, 55.1 |
| Bytes of disk for an edge | 103, 119, 101 | 130, 136, 136 |
| Deltas, MB | 1,067, 1,072, 1,059 | 439, 533, 461 |
| M edges that arrived | 6.9, 8.7, 6.7 | 7.5, 10.1, 8.6 |
| M edges that departed | 5.9, 5.9, 5.9 | 15.7, 9.5, 15.6 |
| `pace changes` | 0, 0, 0 | 0, 1, 0 |
