# Exact surges

## The problem

The exact top subscribers by triangles closed in any window of 1 to 900 s, for 40 analysts, within 500 ms, and at no
cost while nobody asks. A subscriber has one tally, so the tallies' tops merge exactly; the work is inside each tally.

## Options

**Top lists for each second, and a threshold algorithm.** This was the plan. It stops reading once the sum of the lists'
current values falls below the 20th best total. We tried the stopping rule on made-up data before building it: 60 blocks
of 130,000 credits of 1 to 5 triangles, among 2M subscribers.

| Credits go to | 20th best total | Threshold at depth 1,000 | Rows read from each list |
|---|---|---|---|
| a heavy tail (`int(N * uniform^3)`) | 8,718 | 791 | 19 |
| everyone alike | 51 | 462 | all 125,734, and the threshold is still 60 |

It is excellent when hubs lead, and no help at all on thin tails, which is what households look like. It would need a
full scan behind it, and lists to be made whether or not anyone asks.

**Scan the window for each question.** Simple and free when idle, but it is the "first" column below every time, and T
moves ten times a second.

**Slide a window that is built on demand.** Chosen. The first question scans the log into two bytes for each subscriber,
indexed by the tally's dense ids. After that an epoch costs the rows that enter and leave. Every 128 ids have a ceiling,
so a ranking skips nearly all of them. Rankings are kept by epoch and shared between askers. A window follows T, as far behind as its caller was, for a
minute after its last question, and is then forgotten. `since` is exactly T less the window.

## Measured

These runs predate [the faster loops and ranking](tally-speed.md).
By `TallyBenchmark`, in the same runs as [tally.md](tally.md): four threads, even credits, the top 20, a load average of
about 110 on 32 cores. The 1 s rows include compiling the code.

| Rows a second | Window | First question | Each next epoch, median and worst |
|---|---|---|---|
| 0.6M | 1 s | 145 ms | 5.6 ms, 14 ms |
| 0.6M | 10 s | 58 ms | 3.5 ms, 8 ms |
| 0.6M | 60 s | 253 ms | 4.5 ms, 23 ms |
| 3M | 1 s | 270 ms | 11.5 ms, 47 ms |
| 3M | 10 s | 257 ms | 16.0 ms, 40 ms |

## What it does badly

- The first question about a long window misses 500 ms. By extrapolation, 900 s takes about 4 s at 0.6M rows/s and
  over 20 s at 3M, which is past the asker's timeout; the scan runs on, and serves the next question. The same holds after
  a replica dies, since only the favoured replica keeps windows.
- A tally keeps 24 MB of windows, but at least two and at most 32. From 5M subscribers on that is two; more lengths than that
  in use at once evict each other, and each question is then a first one.
