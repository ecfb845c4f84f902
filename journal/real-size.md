# Nine hundred million subscribers

With today's admission, a graph of 900 million subscribers and 30 billion edges took **2M records/s for 17 minutes, with a p99 of 4.3 s and one spell of refusals**. The goal was 2 s and none. [Those runs](#with-todays-admission) are at the end.

The runs before them had [admission by debt](admission-by-debt.md), which was taken out afterwards. Their second attempt took 2M/s for 20 minutes, with no refusals and a p99 of 2.2 s, and did **not** hold 6M/s.
What stops it is a team's slowest machine, and neither the disks nor the processors of the others. Every figure is of a single run.

## The question

On one machine, [`settled`](settled.md) has 224 million edges, and its files lie in memory. Every page is then read in nearly every epoch, so more records cost few more reads.
At the customer's size each lookup has a page to itself, on a real disk, and a duty has six times the parts, which go in step. One machine can show neither.

**Does a graph of 900 million subscribers and 30 billion edges take 2M records/s with a p99 of 2 s, under retention, and then 6M/s? If not, do the disks, the processors or the waiting between parts stop it?**

## The machines

The disks decide their number. We had planned 100 machines, but each had only 24 GiB free, so it took **120 of four cores and 16 GiB**, with 24 parts and one more machine at each site for its driver.
They are virtual AMD EPYC machines. Their hosts took 0.2 of the four cores on average, and up to 2.6 from single ones. The links had the reference delays and caps, packets of 60,000 bytes, no loss and no TLS.

| `disk.sh` on ten machines | Least | Most |
|---|--:|--:|
| Writing, MB/s | 1,352 | 5,643 |
| One random read of a page, µs | 51 | 97 |
| Such reads a second, 256 at a time. That fills the one core that asks | 90,000 | 203,000 |

The window was 26.1 days, and 40 analysts asked. Two options were not the default: `--jvm-warm-up 15`, and `--memory-mb 6300`, which keeps the caches under a quarter of a node's 16 to 17.5 GB of files.
**That quarter is kinder than it sounds.** A node computes on only one of its four replicas, so its cache holds about 85% of what it looks up.

```sh
describe.py config HOST... --settings '{"parts": 24, "retention_s": 2251338}'
tercet preload --subscribers 900M --density 3 --config config/topology.json --name NAME --data DATA --at MS
node.sh release config/topology.json NAME DATA results --jvm-warm-up 15 --memory-mb 6300
step.sh release config SITE results --workload settled --subscribers 900M --density 3 --records 1000G --timeout 400 --rate 2M --seconds 1210
```

Those are [these scripts](../experiments/machines/README.md). The preload took 2.7 to 4.4 minutes, and T was fresh 80 s after the nodes' start. Each delta began at a random share of its shard's own threshold, so rewrites went on from the first minute.
The preload had been halved for this, from 38 to 22 s at a fiftieth of the size. It had looked at every subscriber five times, and worked out ages for the ends that keep none.

## First, a twelfth of it

**With one node's share of the files, the cache and the rate, does its disk or its processors stop it?** Ten machines are the fewest with four replicas. They held 75 million subscribers in two parts.

**The first try was void.** The drivers had an old script, and sent the records of another graph, so two fifths of them were new edges. We drew two wrong conclusions before the largest hub's 74,000 contacts gave it away. `tercet load` now refuses that.
It did find [a cache that never filled](bugs/resized-cache-never-filled.md). The second try had that fix on `7b4ed316`, and caches of 25% to 27% of the files.

| Records/s | Which stand for | Seconds | Refusals | Median and p99, s | Cores a node | Reads a second on a node | Leaders idle |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 167,000 | 2M | 100 | 0 | 1.0, 1.3 | 0.64 | 4,600 | 74% |
| 500,000 | 6M | 70 | 0 | 1.0, 3.7 | 0.64 | 3,100 | 78% |
| 5M, in the best 13 s of a minute | 60M | 13 | 0 | | 1.62 | 7,800 | 33% |

So neither stops it. The first two rows include the first scrub. In the third, a record cost 3.2 µs, without any rewrite.
**Cold caches stop it.** A pause in the traffic between two steps ended the shadows' standby, which emptied the caches and made the p99 of 3.7 s. [That was mended](settled-speed.md).
And that minute at 5M/s averaged only 1.65M/s, with T up to 36 s old, because a slow node handed its lead to a cold neighbour. We saw that, and went on to the large run without mending it.

## The whole size

The steps followed each other on one cluster, at `d97341ef`. From the restart on, it also had [the fix for handovers](bugs/handover-to-a-cold-neighbour.md). Refusals count attempts.

| Step | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s |
|---|--:|--:|--:|--:|--:|
| 2M/s, from cold caches | 750 | 2.0 | 0 | 1.46, 3.77 | 5.6 |
| It went on, and **failed** | 120 | 2.0 | 128,120 | 9.2, 46 | 7.0 |
| All nodes were killed and started again, under that load | 290 | 2.0 | 410,460 | 53, 91 | **58.7** |
| It went on | 160 | 2.0 | 0 | 1.42, 3.33 | 3.3 |
| **2M/s** | **1,210** | **2.0** | **0** | **1.34, 2.21** | 3.0 |
| 6M/s, which **failed** | 325 | 5.5 | 338,148 | 45, 111 | 7.9 |
| 2M/s, with two faults | 450 | 2.0 | 2,948 | 1.41, 5.64 | 6.7 |

`tercet verify` found **all 891,505 counts of these steps right**, while 388 million edges arrived and 336 million departed. That took it 19 minutes of processor time.
It recounts the whole graph and 40 subscribers, among them a hub of 5 million contacts, at every T that was answered. Surges, lists and alerts were not checked.

| In the 20 minutes | |
|---|--:|
| Busy cores: the nodes; the machines, with their virtual network | 42; 82 of 480 |
| Reads a record | 0.21 |
| Files; caches; deltas; tallies, GB | 2,020; 436; 115; 212 |
| Bytes rewritten for a record, taken files included | 56 |
| Edges that arrived, and about as many departed | 121 million |
| Bytes of a record between sites; as copies, where broadcasting is 4 | 18.2; 3.33 |
| A leader's time: idle; computing; waiting for its team | 60%; 11%; 32% |
| Old generation of the heap at the end: mean; most, MB | 218; 840 |

## The bottlenecks

**1. A handover costs more than a slow node.** The median leader computed for 10% of its time. One whose host took 1.5 cores needed 40%, and gave its leads away. Its neighbour began cold, shared its cache between two parts, and computed for 85% to 108%.
That happened 16 times in 13 minutes, and the last ones set each other off. With the fix there was none in 36 minutes.

**2. A team goes at the pace of its slowest machine.** At 6M/s the median leader computed for a sixth of its time. But the host of one machine took 2.3 to 2.6 of its cores, and that machine also led a lane. It was five to seven times as slow as the median, which the fix now tolerates.
Refusals began after a minute, and the cluster took 2.8M/s for 155 s. Once the host took only about 1.5 cores, it made up its backlog at **8.6M/s** for 90 s. So neither rule is right. A twin should warm its cache before it takes over, and a slow node should give up its lane first.

**3. The p99.** From 16 parts on, lanes fill one epoch in 500 ms, and the median is 0.37 s above that of two parts. Then 3% of the batches took over 2 s. They were 9% of those in an epoch with a step of the sweep, which comes every 2.5 s, and 4%, 1%, 0% and 0% in the next four.
A step reads about a million entries of a part on one thread, inside the epoch. The seconds after the shadows' sample, once a minute, had as many slow batches. Taking both off the epoch's path is the next thing to try.
Oslo's driver also saw a few stalls of up to 5 s that no other did, and its own p99 was 3.7 s. We did not find their cause.

**4. A cold start under load.** Admission guessed 7.2M/s from the threads, and let the producers' backlog in on cold caches. T stayed over 15 s old for more than two minutes after ingest had resumed, which breaks a promise. [The present rule has the same fault](bugs/cold-caches-after-a-restart.md).

## Faults

| At 2M/s | Oldest T, s | Refusals | Caught up after | Verified after |
|---|--:|--:|--:|--:|
| A lane's leader loses power, and starts 15 s later | 6.4 | 13 | 43 s | 94 s |
| 70 s later, a node at another site loses its disk, and starts empty after 10 s | 6.7 | 2,935 | 164 s | Not in the 6 minutes that were left |

The goal was 8 s with no refusals. The 2,935 were all at the first node's site, where one acknowledgement took 15.6 s. Each fault left 16 questions unanswered.
The second node was still reading its 16 GB back at the end. A woken twin computed for up to 93% of its time, and for about 40% a minute later.
**Unsynced writes were not dropped**, because the machines can drop them only in a folder of 8 GiB. So this times a recovery, and does not test the syncs.

## A backup

No machine had room for the whole graph's 210 GB, so [the backup by parts](backup-by-parts.md) ran on the twelfth, at `448349ac`, with the same work for each node. **It did not finish.**
The workers read their 250 million edges each in 11 to 19 minutes. In the first 15 of those the p99 was 3.03 s, against a goal of 3, with no refusals and over a dozen handovers.
Sorting then filled the disks of four machines, which had about 5 GB free. The nodes shared those disks, and refused batches. So give `--scratch` a disk of its own. Nothing was restored. The 340,419 counts through those 15 minutes were right.

## The next questions

1. **Does the same graph hold 2M/s and 6M/s with today's admission, which follows T?** A team of 24 parts is more uneven than any on one machine, and that rule takes a pause of T for a lack of capacity. The disks again ask for 120 machines.
   The same run repeats the two faults, with the logs in a folder that really loses unsynced writes, and times an export and some steps of a rolling restart.
2. **Do 40 machines of eight cores hold 3.2 times the rate of ten on `carrier`, for five minutes? Does a cluster that grew from ten to 40 under load reach 80% of that?** One machine has too few cores for either.

## With today's admission

The machines, the graph and the options were as above. The cluster stood idle for half an hour after its preload, by mistake, which cost about 240 core-hours and the time for an export and a rolling restart.
The nodes then worked off 36 minutes of departures in five, which warmed their caches and let the first scrub finish.

**The first run, at `b87bfda4`, cannot be recounted.** After 1,045 s the machine of Virginia's driver was lost with its history, and we do not know why. Copy histories off their machines as a run goes. These delays are those of the other four drivers.

| At 2M/s, seconds | Refusals | Record to answer: median, p99, s | Oldest T, s |
|---|--:|--:|--:|
| **0 to 1,040** | **841** | **1.26, 4.26** | 5.5 |
| 0 to 495 | 0 | 1.29, 2.64 | 3.3 |
| 495 to 530 | 841 | 3.37, 7.56 | 5.5 |
| 530 to 1,040 | 0 | 1.22, 2.92 | 4.0 |
| 1,040 to 1,260, without Virginia's fifth | 13 | 1.17, 4.56 | 5.3 |

The nodes kept 42 cores busy, and a record took 0.23 reads and 55 bytes of rewriting. Leaders were idle for 64% of the time.
The 841 were all `falling_behind` at Oslo. A host took two cores from one of its machines, which computed for 71% of the time against a median of 10%. T passed 5 s, and admission began to shed.
The 40 machines below began their load in those very seconds. They shared only the link of 10 Gbit/s with this cluster, but may have shared hosts. So the two rules for admission cannot be compared by this.

**The second run, at `77b9bf38`,** had a new preload. Its load began as soon as T was fresh, on cold caches, during the first scrub, and with two nodes still to start.

| Step | Seconds | Taken, M/s | Refusals | Record to answer: median, p99, s | Oldest T, s | Questions unanswered |
|---|--:|--:|--:|--:|--:|--:|
| 2M/s from that start | 110 | 2.0 | 94,422 | 7.8, 35 | 7.5 | 6 |
| It went on | 20 | 2.0 | 0 | 1.17, 1.58 | 1.5 | 0 |
| A lane's leader loses power, and starts 15 s later | 70 | 2.0 | 10 | 1.34, 4.97 | 5.2 | 12 |
| A node at another site loses its disk, and starts empty after 10 s | 100 | 2.0 | 14 | 1.50, 5.43 | 4.6 | 11 |

This rule kept T within its promise on cold caches, by refusing for 85 s. The first node's `storage` folder, with its lanes' logs, really lost its unsynced writes. Its graphs' and tallies' files did not. It had caught up after 42 s, and was verified after four minutes. The second took about 140 s and five minutes.
`tercet verify` found all 80,656 counts of those steps right, the whole graph's too, while 30 million edges arrived and as many departed.

**6M/s failed.** That step began half a minute before the second node had caught up. It took 3.4M/s in its five minutes, and needed ten for its records. T was up to 13.3 s old, against a goal of 15. Its counts were not checked.
In its first half minute, one leader in Virginia computed for 75% of its time, while its team exchanged for 74%. That machine's host had taken 2.4 cores in the first run. We did not keep the nodes' samples, so the later dips are not explained.

## Ten machines, forty, and growth

This is `carrier` at `77b9bf38` on machines of eight cores, with default settings and `--records 1000G --rate max --producers 128`. Ten were offered 12M/s of 100 million subscribers, and forty 30M/s of 400 million. The first 15 s are left out.

| Machines | Seconds | Taken, M/s | Record to answer: median, p99, s | Oldest T, s | Cores a node | Copies between sites |
|---|--:|--:|--:|--:|--:|--:|
| 10 | 300 | 6.14 | 5.5, 9.7 | 5.8 | 4.5 | 1.95 |
| 40 | 300 | 16.69 | 4.6, 12.3 | 9.6 | 2.8 | 2.09 |
| 40, grown from 10 | 225 | 12.96 | 5.4, 9.9 | 7.3 | 2.6 | |

The watched subscribers were recounted, and all 85,908, 82,312 and 118,980 counts were right. The whole graph's were not checked.

**That is 2.7 times, and the goal was 3.2.** The forty took 25.2M/s from second 60 to 90, but only 7.6M/s from 130 to 180, and 18.5M/s from 200 to 260.

- **The first rewrites come all at once.** There were at most six in 20 s, and then about 600. A graph that starts empty does not spread them. The dip followed that wave.
- **Leaders wait for their teams.** On forty machines they exchanged for twice as long as they computed, and on ten for 0.7 times as long. A host took 2.6 cores from one machine, and a neighbour of it computed four times as much as the median.
- **The disks ended the run.** After 320 s and 5.2 billion records, one of Oslo's had filled its 24 GB, and batches were refused for that reason.

**Growth.** Thirty nodes joined after a minute at 3M/s. The 63 moves took 16 s, since the graph was so young. Nothing was refused, and the p99 of that half minute was 2.9 s. At the peak afterwards every node was busy, with 1.9 to 3.4 cores.
It reached 78% of the rate of a cluster that was founded on forty, over a shorter time. It keeps four parts, so each node has one leader, and Madrid's were idle for only 5% to 20% of the time.

## Ten machines and forty, after the redesign

**With racing twins, a shadow that copies and rewrites that are spread out, do 40 machines of eight cores take 30M records/s of `carrier`, and 3.5 times what ten take? If not, what do they wait for?** One machine has too few cores for either, so this takes the same ten and forty.

**They do not.** This is `1a3a78be` with default settings, as [above](#ten-machines-forty-and-growth), but for 160 s, with 40M/s offered to the forty. The hosts were crowded. They took 0.9 cores from a machine on average, and up to 3.7.

| Machines | Taken, M/s | Record to answer: median, p99, s | Oldest T, s | Cores a node | Copies between sites | Counts checked, all right |
|---|--:|--:|--:|--:|--:|--:|
| 10 | 4.8 | 5.7, 12.3 | 8.1 | 3.0 | 2.45 | 42,493 |
| 40 | 14.1 | 4.8, 9.7 | 7.2 | 2.6 | 2.99 | 41,597 |

That is 2.9 times. The forty took about 12M/s in their first 100 s, and 18M/s after that. Three things held them.

- **Teams waited for their slowest machines,** with two thirds of the processors idle. At eight nodes a site every node leads a part, so twins have no room to race in an overload.
- **Replicas woke again and again.** Nodes were judged slow 23 times, and a replica that only stored was made whole 79 times, for up to 25 s each.
- **The link from Singapore to Madrid was congested.** A site sends its partner about 16 bytes for each of its records, so that link's 500 Mbit/s are full near 20M/s. Sketches for a shadow that copies are part of that. So 30M/s need a wider link, or shadows that compute, on any machines.

Both figures are under the release's. **Is that the hosts or the build?** Only turns on the same machines can tell, and ten are enough for it. Each turn founded a new cluster, and offered it 14M/s for 65 or 70 s. These were not recounted.

| Build | Taken, M/s | Cores a node | Cores that its host took |
|---|--:|--:|--:|
| `3cb1708c` | 6.4, 6.2 | 3.8, 3.6 | 0.8, 0.6 |
| `1a3a78be` | 5.9, 5.9, 6.7 | 3.2, 3.3, 3.7 | 1.0, 0.8, 0.7 |
| With 8 parts in place of 4 | 5.0 | 2.9 | 0.9 |
| With 16 parts | 5.1 | 3.1 | 1.0 |

**So on such machines the redesign neither gains nor loses at the peak.** What it saves is processor time, and these have half of theirs to spare. A site of two nodes goes at the pace of the slower one, and the release could at least take its shadow's results.
We had guessed that more parts would fill the idle cores, but they only added waiting. In one sample a node had 16 threads ready to run while its cores were 59% idle, so these virtual machines are slow to spread a burst of work.

Three more turns are void, because our drivers gave up a batch after 12 s, and then stopped. One was the release's, and two were of a build that judges no node slow, so we do not know what that rule costs. These runs took 82 core-hours.

## Not run

A hundred billion edges wait until 30 billion meet their goals. No export or rolling restart was timed at this size. The forty machines had no faults, and we did not look for their highest rate without refusals.

## Older builds

Before `7af7dd32` a part had three replicas, where it now has four.

| Run | Machines | Result | Commit |
|---|---|---|---|
| `carrier --rate 2M` for 330 s, with an MTU of 1500 and 0.1% loss | 20 of 4 cores | A p99 of 1.82 s with no refusals, on 18 busy cores, with 1.63 copies | `26aed1b0` |
| `carrier` in steps of 40 s | 10 of 8 cores | 5M/s with no refusals, in both of two runs | `7af7dd32` |
| The same | 40 of 8 cores | 12M/s in one run. Another held 8M/s, and collapsed at 12 | `7af7dd32` |
| A lane's leader is killed at 2M/s | 20 of 4 cores | T was at most [7.1 s](past-runs.md#faults-and-overload) old | Before `26aed1b0` |
| 10 billion edges of a regular graph, without retention, with memory for a quarter | 20 of 4 cores | 2M/s for 140 s, and 1.87M/s over 330 s, with refusals | About `dc8fea73` |
| 100 billion such edges | 150 of 2 cores | About 1M/s, with refusals | `b7a5d97c`, with a trial change |
