# The performance of the first storage

These figures are of the version that kept its graph in memory, split by neighbour, up to `14edc47`. [Performance](../docs/performance.md) has the present ones.
The runs on an ordinary WAN still describe the lanes and the tunnels, which have not changed since.

Unless a row says otherwise: five sites of separate virtual machines with the delays and caps of the [reference network](../README.md#measured), two-site fsync,
standbys, 40 analysts, and an open-loop load timed from when each batch was due. Each figure is **one run**. The machines'
speed varied up to twofold, their fsync took under a millisecond, and their links lost nothing and had a very large MTU;
real sites will be slower in all three ways ([runs with loss](#on-an-ordinary-wan)). Cores count every server process, and no load generator.

| | Run | Target | Measured | |
|---|---|---|---|---|
| 1 | `carrier`, 2M records/s for 10 minutes, 20 machines of 3 cores | No refusals; p99 of 2 s to an answer, 500 ms to an ack, 500 ms for an answer | none; never over 1.51 s to an answer; p99 of 277 ms and 313 ms, the loss below included | met |
| | A lane's machine then loses power | Staleness 10 s | 7.1 s, no refusals; the slowest batch waited 15 s for its ack | met |
| 2 | The same rate, one 32-core machine, an outside client; three runs of 12 s | No refusals; 2 s | none; 1.07 to 1.17 s (four earlier runs: up to 1.84 s) | met |
| 3 | `hubs`, 2M/s for 330 s, 60 cores; ten hubs of 5M neighbours | T within 15 s; slices within 1.5 times their site's mean | 2.3 s; 1.06 times; answers p99 307 ms, hubs included | met |
| 4 | 10.4 billion edges, 40 machines of 8 cores | 96 bytes of memory an edge | **80.6** resident (66 in graph and tallies); 49 on disk | met |
| | 2M/s on that graph, with surges; then a machine loses power | As row 1 | no refusals; at most 1.84 s to an answer; then 6.4 s stale | met |
| 5 | 20M records/s for 945 s, same machines | T within 15 s | at most 4.3 s, median 1.0 s; 2,269 refusals in two spells, all retried | met |
| 6 | WAN, `carrier` | 1.5 copies, 14 bytes | at most 1.33 copies; 8.3 bytes | met |
| | WAN, `kronecker` | 2.5 copies | 2.47 predicted for edges; **3.3** measured with credits and control traffic | not shown |
| 7 | The core against Flink, 8 cores, three rounds | 3 times the rate in half the memory | `carrier` **2.7 to 2.8** in 31%; `kronecker` **2.9** to 3.2 in 43% | **missed** |
| 8 | Against the baseline, one machine, three runs each | | p99 1.12 s (1.07 to 1.17) against 9.1 s (8.7 to 13.3); twice the records accepted | mostly cold start |

The whole table predates the checks of stored data and the tunnels between sites. Row 1 ran at `6da5669`. Rows 3 to 5, the curve and the recoveries predate the last changes to the kernel, the planner and
admission (`8098318` to `2cce364`). Row 3 leaves out its first 75 s: its drivers started 40 s late, and that backlog was partly refused.
Admission was [rewritten](bugs/overload-and-a-death.md) after all of these. Only row 2 has been [repeated](baseline.md) since.
Rows 7 and 8 are detailed in [flink-peer.md](flink-peer.md) and [baseline.md](baseline.md), and
[bottlenecks.md](bottlenecks.md) tells the story.

**How answers were checked.** Row 1, row 3, the WAN table and the run with everything on were recounted in full, and every recorded
count was right. Rows 4 and 5, the curve and the recoveries are too large for that: the stream was generated again and the
watched subscribers, hubs included, recounted at every answered T (343,003 counts for rows 4 and 5, all right). **The global
count at 10 billion edges was not recounted.** A run of 1.12 billion edges on a lattice, whose counts have a closed form, was
checked the same way.

## On an ordinary WAN

These runs have an MTU of 1500 between sites, 10 ms of jitter, packet loss, and **one producer a site**. They offer `carrier` at 2M records/s for 180 s to 20 machines of 3 cores.
*Stock* is CUBIC with Linux's default buffers, and *shipped* is [deploy/sysctl.conf](../deploy/sysctl.conf). The load begins at full rate on a new cluster, so the
first seconds are the worst, and p99 is given with and without the first ten. All records were taken in every run but the first. [striping.md](striping.md) says how.

| Kernel | Loss | Commit | Record to answer: median | p99, whole run | p99, after 10 s | Refusals | WAN bytes a record |
|---|--:|---|--:|--:|--:|--:|--:|
| Stock, before the tunnels (an earlier run; it took only 0.53M/s) | 0.1% | `80fd9a5` | 46 s | 83 s | | 20,100 | |
| Stock | 0.1% | `a7cf33e` | 1.02 s | 1.89 s | 1.45 s | 0 | 8.4 |
| Stock, with TLS and tokens | 0.1% | `a7cf33e` | 1.02 s | **2.24 s** | 1.43 s | 0 | 8.4 |
| Shipped | 1% | `a7cf33e` | 1.82 s | 2.51 s | 2.42 s | 0 | 10.3 |
| Shipped, with TLS and tokens | 1% | just before `a7cf33e` | 1.86 s | 2.72 s | 2.61 s | 0 | 10.3 |
| Shipped | 1% | just before `a7cf33e` | 1.90 s | **5.56 s** | 2.91 s | 1,444 | 10.5 |

The targets are a p99 of 2 s with stock settings at 0.1%, and 3 s with the shipped ones at 1%. With the tunnels, every run met its target after the first 10 s, and two of the five missed it with those included.
In the last, a link had wrongly been found slow while the nodes started, and the cluster needed 18 s to settle. Acknowledgements had a p99 of 0.4 s at 0.1% and 0.8 to 1.1 s at 1%, after the first 10 s.

Faults cost more on such links. With stock settings and 0.1% loss, [a starved link](bugs/probing-with-real-traffic.md) left T at most 6.3 s old, but batches were
refused for 20 s and the slowest record took 27 s. Killing a lane's leader, with 64 producers a site, also left T at most 6.3 s old, with 12 refusals and 9.0 s for the slowest record.

The two runs at `a7cf33e` without TLS were recounted in full, and in the other runs with tunnels the watched subscribers were. Every count was right. To repeat a run, add `--producers 1` to the drivers [below](#to-reproduce), and `--warm-up 10` to the report.

## Rate and machines

![T's age at 20M records/s](staleness-at-20m.svg)

At 20M/s the nodes kept about 120 cores busy: 165,000 records a second for each.

![Rate against machines](rate-by-machines.svg)

This is the mean of seconds 10 to 60 with drivers that send as fast as they are let, on a graph that grows to a billion
edges; T stayed within 8.6 s. The curve is flat partly because overload shares ingest unevenly between sites, and partly
because every slice reads every edge of its site. As 120 nodes, the 40 machines barely kept up with 14M/s.

## The WAN

Bytes a record, all traffic included as the nodes count it, which leaves out ZooKeeper's 70 kB/s and TCP's headers. Ten
machines of 8 cores, 40 s each. [routing.md](routing.md) has the link emulator's counts, which include ZooKeeper.

| Routing | `carrier`, 2M/s | as copies | `kronecker`, 500k/s | as copies |
|---|--:|--:|--:|--:|
| The plan | 8.2 (from row 1) | 1.31 | 22.5 | 3.30 |
| Everything to every site | 25.2 | 4.03 | 32.9 | 4.84 |
| Everything to one site | 10.7 | 1.71 | **16.7** | 2.45 |

Without locality one central site beats the default plan, which expects a carrier's traffic. It must hold the whole
graph, though. What `tercet replan` gains there was not measured.

## With everything switched on

Row 1's machines and stream for 150 s, with mutual TLS, HTTPS, tokens and the audit log, and the analysts also asking for
surges and rings:

| | Row 1 | Everything on |
|---|--:|--:|
| Record to answer: median, worst | 845 ms, 1.51 s | 866 ms, 2.43 s (p99 1.62 s) |
| Acknowledgement p99 | 277 ms | 321 ms |
| Answer p99 | 313 ms | **527 ms** |
| Refusals; WAN bytes a record | 0; 8.2 | 0; 8.3 |

So it is not free: the median hardly moves, but the tails do. Of the planted rings that were due, 191 of 191 were returned with
exactly their members; 57% of the rings returned were planted ones ([rings.md](rings.md)).

## Recovery and growth at 2M records/s

| | |
|---|---|
| The busiest site loses power for 643 s, and again 35 s after its return (60 cores, `2705123`) | T within 15 s after **207 s**, against a limit of 300. The other sites were never refused. An outage of 14 minutes took 264 s; before a fix, 10 minutes took 364 s ([all runs](catching-up.md)). |
| A node with 17 GB of graph and tallies restarts | About 150 s to load its first-seen logs, without recounting; its peer replica serves meanwhile. This predates [snapshots of the graph](restart.md), as do rows 1 to 8, and the 49 bytes on disk |
| 30 machines grow to 40, with 1.07 billion edges | 100 s; no refusals; record to answer p99 1.3 s |

## Other traffic

Offered 2M/s for 15 to 25 s on one 32-core machine, without a recount: 95% repeats, communities ten times as dense, and no
locality were all taken whole with a p99 of 1.2 s or less. Sites weighted 8:4:2:1:1 had 13 refusals and 4.4 s. `kronecker`
was taken at 0.9M/s, and numbers all of one prefix at about a third of the offer; the rest was refused, and T stayed within
11.5 s. One run of `hubs` on a heavily contended host took only 0.25M/s, left batches unacknowledged and failed its check; the same
40 s on ten separate machines had no refusals and was exact, and we never found the first one's cause. With the machine starved of CPU by other work, T fell 27 to 48 s behind despite refusals, and 103 s when a node also
died ([evidence](evidence.md)).

## To reproduce

On one machine, `bin/benchmark --rate 2M --seconds 60` prints all these figures and checks every answer; see its
`--workload` and `--routing`. On many, [deploy](../docs/deployment.md) the nodes with `--jvm-warm-up 25`, which warms the JVM up; without
it the first seconds at full rate bring some refusals. Then run one driver at each site:

```sh
tercet load -c DIR --site oslo --start-at MS --records 20G --rate 20M --seconds 1005 --history oslo.jsonl.gz
tercet load --report *.jsonl.gz --timeline
tercet verify *.jsonl.gz --clock-error-ms 50
```

Rows 1, 3 and 4 differ only in `--rate`, `--seconds`, `--records` and `--workload hubs`; the curve uses `--records 2G --rate max`.
The nodes had `-Xmx2g` on 3 cores, and `-Xmx3g` with `lanes_per_site` 4 on 8.
