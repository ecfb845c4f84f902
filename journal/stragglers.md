# A yardstick for slow machines

**Problem.** At [the real size](real-size.md), 2M records/s keep 42 of 480 cores busy, and still the p99 is 4.3 s, because every epoch waits for the slowest of 120 machines.
A run there costs hundreds of core-hours, and its hosts differ each time, so it cannot compare two designs. The suite's `slow-machine` has a young graph whose shadows compute, and leaves out the first minute, in which the harm is done.

## What it is

```sh
TMPDIR=/dev/shm bin/suite calm stragglers --checkout A --checkout B --rounds 3
```

It first finds each build's peak on calm hosts, and then offers half of that to a new cluster for each run. Each of the three takes about four minutes on 32 cores. The goal is no refusal and a p99 of 2 s, and `tercet verify` recounts every answer.
To compare two builds at one rate, or to save the time of the peak, give `--capacity 4.5M`.

| Choice | Why |
|---|---|
| `settled` with 333 million edges, on three sites of eight nodes | A team has eight members, and racing twins would still have four pairs. Five such sites would not leave a node one core. The delays are those of Oslo, Madrid and Virginia |
| A budget of 300 MB a node | That is two fifths of its files, about as at the real size. The parts are the local cluster's default, so a build may choose its own |
| 60 calm seconds, and then 90 with trouble | Cold JVMs miss the goal by themselves. The onset is timed, since machines do become slow under load |
| Oslo's last node runs for 3 ms at a time, and a seventh of the time in all | It leads a lane, as the worst machine did at the real size. A quota of processor time would hardly slow a node that is mostly idle, so `bin/hosts.py` stops and continues it |
| The stalls of 120 machines fall on the 24 | T waits for any of them. Their rates are [measured](#ten-rented-machines). The seed chooses where and when, and the lengths are the same for every seed |
| A middle node of Madrid is killed halfway, and stays dead | It leads no lane, like most nodes of a large site. A lane's failover takes about 3 s, which is over 1% of so short a run, so no design could pass |

`--without slow`, `stalls` or `death` leaves one trouble out. `--keep` keeps each node's counters, for `experiments/machines/usage.py`.

## Is it valid?

It is if `3cb1708c` fails it because of the hosts, and passes its calm twin at the same rate. These runs had a machine of 32 AMD EPYC cores to themselves.

| Run | M records/s | Median, p99, s | Refusals | Before the death: p99, refusals |
|---|--:|--:|--:|--:|
| The peak, measured once | 4.51 | | | |
| `calm` | 2.25 | 0.69, **0.99** | 0 | |
| Again, on a busy host | 2.25 | 0.77, **2.02** | 0 | |
| Again | 2.25 | 0.67, **0.99** | 0 | |
| `stragglers`, seed 1 | 2.25 | 1.20, **16.9** | 11,425 | 18.8, 11,425 |
| Seed 2 | 2.25 | 5.99, **27.0** | 35,900 | 28.7, 32,944 |
| Seed 3 | 2.25 | 1.47, **17.5** | 13,546 | 19.1, 13,546 |
| Seed 1, `--without slow` | 2.25 | 0.75, **2.60** | 0 | 2.76, 0 |

Every count was right. Refusals are those after the warm-up. **The slow node causes all of the refusals and most of the delay**, though the stalls alone also miss the goal.
**One calm run missed it too, by 0.02 s.** Its host took about 730 seconds of processor time, mostly before the timed part, and its warm-up had 4,049 refusals. `stolen cores` leaves out the warm-up, and showed only 0.3.

With the slow node, the cluster takes under half of the rate until the slow node has handed its work over, and then needs 20 to 60 s for the backlog.

A first trial had the stalls that we guessed, and the host took 4.2 cores during its peak, which was only 2.39M/s. Even at half of that, `calm` had a p99 of 1.0 s, and `stragglers` 12.6 s with 7,159 refusals.
Its slow node stood still for exponentially distributed times, of which three a second passed 50 ms. The worst rented machine had one such in 25 s, so they are now uniform up to 36 ms.

**What it cannot show.**

- The files lie in memory, so a cold or halved cache costs far less than on a disk. That favours a handover, and racing too. The ten machines below give the price.
- The nodes share 32 cores, and half of the peak already keeps 20 busy. A design that computes twice has a lower peak here than on machines with idle cores, so compare the peaks too, and also run both at one `--capacity`.
- `3cb1708c` hands the slow node's work over, which it does only at a factor of ten, while the real machines stayed under that. So running a seventh of the time makes a loaded leader more than seven times as slow. We did not measure by how much.
- Only one node is slow, and it stays so. On real hosts the slowness wanders.
- A busy host spoils the peak. It can spoil `calm` too. The undisturbed runs had at most 0.1 `stolen cores`, so distrust one with more.

## Ten rented machines

One machine has one host, and its files must lie in memory. So we wrote this question down first:

**How often, and for how long, do rented machines and their disks stand still under a node's real load? And what does a node pay on a real disk if its cache is halved, as it would be if both twins computed?**

Ten machines of four cores held [a twelfth of the real size](real-size.md#first-a-twelfth-of-it) at 500,000 records/s, which stand for 6M. Each site had another budget, so that one run answers both. The links had the reference delays, and no caps.
The build was `e21a5669`, which has the metric `tercet_stall_seconds`. `experiments/machines/stalls.py` also watched each core at real-time priority. It is a single run, with ten minutes of load.

| Stalls in 6,050 seconds of a node | From 50 ms | Over 100 | Over 250 | Over 500 | Over 1,000 |
|---|--:|--:|--:|--:|--:|
| The process | 69 | 1 | 0 | 0 | 0 |
| The collector | 9 | 1 | 0 | 0 | 0 |
| The disk | 10 | 4 | 2 | 1 | 0 |
| Our guess before, from 60 ms | 24 | 12 | 4 | 2 | 1 |

**The guess was wrong: hosts hardly stall. They crawl.** No core stood still for over 108 ms in 16 minutes. But the hosts took 0.7 of the four cores on average, and from every machine 1.2 to 2.3 in its worst half minute.
The guess had been fitted to the p99, and so took slowness for stalls. Only the disks have a long tail, up to 727 ms, and it rests on ten events. Stalls that come less than about once an hour on a machine would have been missed.

In the last five minutes the p99 was 3.7 s, with no refusals. In eight of the nine stretches of 15 s whose p99 was about 3 s or more, the host of the busiest leader took 1.9 cores or more, and in the other 1.6. That leader computed up to 3.5 times as long as its team mate.
The stretch with the longest stall of a disk had a p99 under 2 s. So a design must above all bear a machine that is slow for a minute.

| Site | Budget, MB | Cache, MB | Reads a second | Read, MB/s | Computing, % of a leader's time | Stolen cores |
|---|--:|--:|--:|--:|--:|--:|
| Oslo | 7,800 | 4,350 | 1,000 | 12 | 17, 22 | 0.5, 1.2 |
| Madrid | 6,300 | 3,640 | 11,000 | 57 | 26, 29 | 0.4, 0.8 |
| Virginia | 5,400 | 2,900 | 9,500 | 54 | 30, 26 | 0.8, 0.5 |
| Oregon | 4,500 | 2,170 | 17,500 | 90 | 35, 64 | 0.5, 1.5 |
| Singapore | 4,000 | 1,800 | 22,000 | 116 | 44, 54 | 0.6, 0.3 |

**Half of the real size's cache doubles the reads, and makes a leader compute about 1.8 times as long.** A cache that holds all of the leader's files saves about a third. The duties differ in size, and the hosts in speed, so these are rough.
The slow stretches were all at the two sites with the least cache, whose leaders had the least reserve.

All 141,815 counts were right, the whole graph's too. **The start went wrong.** We offered the full rate to cold caches, batches were refused, and two drivers gave up after a minute. They were started again before the last five minutes, and so the stalls were counted partly at about half of the load.
At the end we capped one disk's requests inside its machine, and the metric saw nothing: such a cap holds them back before the device counts them.

## The metric

| Option for the disk | Why, or why not |
|---|---|
| Time the node's own calls | It misses the voter's and the bookie's files, and takes the sync of a large file for a stall |
| Write and sync a probe | It adds syncs to the disk that it measures |
| **Read the kernel's counts of the device** | Chosen. The device stalls while it has requests and finishes none |

One thread looks at those counts and at the clock 25 times a second. It counts the collector's pauses apart, since their cure is another.

## In the simulation

`StragglersTest` has three sites of four whole engines, at 45,000 records/s for 30 s of virtual time, and recounts every answer. Its graphs fit their memory. With 64 kB a node, which we tried in order to prevent the handover, even calm hosts could not keep up.

| Hosts | p99, s | Refusals |
|---|--:|--:|
| Calm | 1.1 | 0 |
| Stalls and a death | 2.7 | 0 |
| Those and a slow node, with six seeds | 3.5, 7.5, 8.4, 9.1, 9.3, 9.8 | 0 to 313 |

## The cost of an epoch

`bin/jmh dev.tercet.benchmarks.EpochCost NODES [PARTS]` counts what whole engines on five sites send in 500 ms, with only 5,000 records. The graph is young, so shadows compute, and nothing departs. The ledgers' traffic is left out.

| Nodes | 50 | 300 | 1,000 |
|---|--:|--:|--:|
| Parts | 10 | 60 | 64, the most |
| Messages | 9,835 | 128,235 | 324,216 |
| Of those, letters between parts | 3,600 | 70,800 | 80,640 |
| Pings and their replies | 978 | 31,690 | 202,007 |
| MB | 4.1 | 58 | 308 |
| Of those, gossip | 1.7 | 51 | 301 |
| The node that sends most: messages; MB | 272; 0.3 | 651; 7.9 | 1,265; 38 |
| Minutes to run, on about one busy core | 0.5 | 5 | 24, with a heap of 8 GB |

Letters grow with the square of the parts. The fifty nodes fill two epochs in that time. Gossip is nearly all of the bytes, and a site's leader sends 76 MB/s at 1,000 nodes. **We had not expected the pings**, which are the most numerous messages there.
