# Full load on a cluster that has only just started

`tercet cluster up DIR` on 32 cores, then at once 2M `carrier` records a second: no refusals, record-to-answer p99 within
2 s, acknowledgements and answers within 500 ms. In a run of 15 s, the slowest 1% is the first 150 ms of traffic.

All runs are on one 32-core virtual machine whose host has other tenants. Files come from `tercet load --rate 2M --out`,
and were sent and checked by an outside client that is not in this repository.

## The bottleneck was the compiler

CPU by thread name, from `/proc`, over 16 s of load. One run each, with surges, and the recount left out:

| Nodes a site | WarmUp | `up` | Compiler / all CPU-seconds | Refusals | Record-to-answer p99 | Ack p99 | Answer p99 |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 4 | none | 21 s | 183 / 516 | 1,855 | 6,409 ms | 2,416 ms | 536 ms |
| 4 | 15 s | 29 s | 100 / 437 | 0 | 3,820 ms | 688 ms | 631 ms |
| 3 | 15 s | 27 s | 72 / 401 | 0 | 2,943 ms | 223 ms | 337 ms |
| 2 | none | 16 s | 72 / 350 | 0 | 3,561 ms | 239 ms | 413 ms |
| 2 | 15 s | 26 s | 47 / 273 | 0 | 2,379 ms | 205 ms | 309 ms |

Every JVM compiles the same code on the same cores. So a local cluster now has **two nodes a site**, which is one slice and
its peer replica, and its nodes **warm up** for 20 s: each runs a miniature cluster in its own process, on made-up records and
scratch files, while its storage starts (`WarmUp`, `tercet node --jvm-warm-up`). Only a new cluster on 16 cores or more
does. A restarted node has real work to warm up on, and the demo has no use for it.

Four nodes a site still miss from cold: 2,311 ms after a warm-up of 28 s, with uncommon traps off.

## What was left after that

- **Some runs were still slow for 2 s.** In most, a node's warm-up had died of a port that a neighbour took. Holding each
  port until just before its use did not cure that (4 nodes in 50). Trying again did (0 in 40).
- **Acknowledgements stalled for up to 2 s, about 25 s into the load.** We suspected the disk, then the rolling of ledgers.
  The logs point to lanes: a node that joined early took both of its site's, and gave one back 30 s later. A new cluster now
  waits up to 8 s for all of a site's nodes, and each has taken one since. No run of over 25 s has been timed after that fix.
- **Admission held the first batches**, for up to 1.3 s. When load begins, T has passed no records lately, which looked like
  faltering. Admission was then made to ask whether T is losing time.
- Nodes dial each other on joining, so that a first question does not pay for a connection. This was not measured alone.

Compiling without uncommon traps, the parallel collector, and skipping bytecode verification showed no gain above the noise
of single runs. With only the first compiler tier, 20 nodes' warm answers were slower.

## Result

Defaults, 15 s of traffic, the same client. Every check held, and nothing was refused:

| Surges | `up` | Record-to-answer p99 | Ack p99 | Answer p99 |
|---|--:|--:|--:|--:|
| yes | 33 s | 1,098 ms | 228 ms | 312 ms |
| no | 34 s | 1,839 ms | 342 ms | 357 ms |
| yes | 33 s | 1,530 ms | 259 ms | 322 ms |
| no | 32 s | 1,166 ms | 198 ms | 298 ms |

In the two slower runs the virtual CPUs waited 244 s and 166 s for the host's; in the others, 62 s and 1 s.

## The JDK's AOT cache

The warm-up costs about 420 lines, a second set of fakes inside the product, and 20 s at the start of a new cluster. JDK 25 can load classes
and method profiles from a cache instead, so we tried that in its place ([experiments/aot-cache](../experiments/aot-cache/README.md)). The cache was
96 MB, and was trained on a real node under load. At `602a7a3`, three ways ran in turn on an otherwise idle 32-core machine, each with
2M records/s for 12 s from the first moment. Every answer was verified, and nothing was refused.

| Three runs each | Record-to-answer p99, ms | Acknowledgement p99, ms | Busy cores | Whole run, with the start |
|---|--:|--:|--:|--:|
| Nothing | 5,538; 4,366; 3,165 | 3,094; 2,571; 973 | 24 to 26 | 33 to 37 s |
| AOT cache | 2,971; 3,045; 2,494 | 614; 662; 276 | 21 to 24 | 30 to 31 s |
| **Warm-up** | **1,932; 1,640; 1,209** | **334; 280; 223** | 16 to 21 | 52 to 53 s |

The machine's host was busy during the first two runs of the first and last rows, which flatters the cache. It helps, but it missed the 2 s in
every run, and the warm-up met them in every run. In JDK 25 the cache holds no compiled code, so the optimising compiler still does its work while the
load is arriving. The cache would also need a training run under load for every build and JDK. **The warm-up stays.** Try again when the JDK caches compiled code.
