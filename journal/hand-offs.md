# Trying to halve the fixed cost

**Problem.** Ten nearly idle nodes use [2.95 cores](cost-yardstick.md#processor-time), and switch threads 30,700 times a second. The goal was half of that. **It was missed: on ten nodes nothing that was merged can be told from noise.**
What did shrink is the part that [grows with the cluster](gossip-of-changes.md). This page has what was tried for the rest, and why it did not help.

## Where it goes

That is about 100 µs for each time that a thread wakes. A profile has no place to attack: the kernel has a sixth to a third, and of our own code only the framing of calls, CBOR and the tunnels reach 5% each. The costliest single frames are the JVM's stubs for calls through interfaces.
Our reading is [the earlier one](fixed-cost.md#one-thread-for-grpc-and-the-tunnels): each event runs a long way through code that is in no cache. A letter took 180 µs even in a tiny program that had slept for 20 ms.

**The limit,** by reasoning: the ten nodes exchange about 2,000 messages a second, and make some 1,000 synced writes. At 10 µs and 30 µs of work in the kernel, that is 0.05 cores. So the distance is sixty times, but it is spread over ZooKeeper, BookKeeper, Jetty, Netty, Jackson and our own code alike.

## The JVM's options

With so flat a profile, only what makes all code cheaper can help much. Five clusters of ten nodes ran at once on 32 cores, at 5,000 records/s (`experiments/fixed-cost/compilers.sh`). They crowd each other, so compare only within the table. It is one run, and every answer was right.

| Cores, and of those the compiler's | After 60 s | After 130 s | After 200 s |
|---|--:|--:|--:|
| As shipped | 3.85, 0.66 | 3.74, 0.50 | 3.46, 0.37 |
| Compact object headers | 3.96, 0.69 | 3.58, 0.44 | 3.46, 0.37 |
| The optimising compiler after an eighth of the calls | 3.92, 0.78 | 3.43, 0.42 | **3.14**, 0.18 |
| Only the quick compiler | 4.20, 0.03 | 4.28, 0.02 | 4.38, 0.01 |
| Only the quick compiler for libraries, calls and gossip | 4.32, 0.62 | 4.04, 0.41 | 4.13, 0.48 |

None was adopted. Compiling sooner only reaches the same end sooner, and takes more just when a restarted node has the most to do. [The AOT cache](cold-start.md#the-jdks-aot-cache) had lost before, and holds no compiled code.

**Wrong guess.** We took the compiler's 0.4 cores for waste, spent on code that is only lukewarm. But without it the network's threads take 1.6 times as long, which costs more than the compiler does.

## Offloads that wake no thread

A task that offloads wakes a worker, and the worker wakes the tasks' thread again. On [a crowded host](where-time-goes.md) each of those can take milliseconds, several times in each round.
In [the patch](../experiments/fixed-cost/README.md), any thread may carry the tasks, one at a time. The one that has run the last ready task does its work too, and then goes on with the tasks if no other has taken over.

| A letter between two nodes, three runs in turn | Handed over | With the patch |
|---|--:|--:|
| Switches | 7.7, 7.5, 7.7 | 3.9, 3.9, 3.9 |
| Median, µs | 175, 175, 182 | 143, 159, 136 |
| p90, µs, on a busy host | 300, 269, 832 | 176, 772, 1,112 |
| Processor time, with the sleeps between, µs | 378, 377, 390 | 308, 347, 315 |

Three clusters of ten nodes then ran at once on 32 cores, from their 45th to their 75th second. It is one run, on a busy host, and every answer was right.

| | Cores | Without the compiler | Thousands of switches a second | p99, s |
|---|--:|--:|--:|--:|
| `4f6c0b59` | 4.18 | 3.37 | 28.5 | 1.11 |
| `60a8cc5d`, with all that was merged since | 4.14 | 3.36 | 28.2 | 1.11 |
| That, and the patch | 4.03 | 3.23 | 25.6 | 1.10 |

**It is not merged.** It saves 4%, and needs a private constructor of the JDK. Its effect at the peak is unknown, since those runs were given too little time and were cut off. The risk there is that a thread which has just computed is preempted while it holds the turn.
Its real promise is on crowded hosts, where it should take two of the five wake-ups out of a round. Run `bin/suite crowded` and `young` with it before deciding.

## What was not built

These sizes are read from the profile.

| Idea | At most | Why not |
|---|--:|---|
| Tunnels acknowledge small frames once a second | 3% | A lost frame would no longer be sent again early |
| BookKeeper and ZooKeeper without their worker threads | 2% | A full journal would then block reads and fences on the same thread |
| Quorum reads of T shared by a site | 5% | A node asks about 20 times a second, and its reads are shared for 20 ms already. Sharing more makes questions wait |
| The network's threads wake only every 20 ms | Perhaps a fifth | An epoch crosses the network about eight times, so answers would be 80 ms older |
| Epochs of 500 ms at low rates | About a fifth | Answers would be older, and the real size has them already |

## What stands in the way

The cost is the number of events times the length of the code that each runs cold. Halving it needs half of the events: fewer lanes, one log for a batch and its receipt, reads of T that are no writes in ZooKeeper, and one message an epoch between any two nodes.
Each of those is a change of the protocol. For a user, fewer and larger nodes still save more than all of them.

## A last look

**The goal is still missed.** One run of `bin/cost paced --depth sample`, just after `1a3a78be`, had 32 cores. It was under the profiler, and every answer was right. No other build ran beside it, and this machine's speed varies, so only the shares can be compared with other tables.

| Cores, and thousands of switches a second | At 5,000 records/s | `carrier` at 2M/s |
|---|--:|--:|
| Workers and the common pool: counting, files | 0.36, 3.3 | 7.62, 8.3 |
| The tasks' thread, with gossip and the polls | 0.85, 4.9 | 1.30, 5.3 |
| Calls and tunnels | 0.57, 6.1 | 1.06, 6.3 |
| The compilers | 0.49, 0.8 | 0.96, 1.1 |
| ZooKeeper and its clients | 0.51, 7.9 | 0.66, 7.1 |
| BookKeeper and its clients | 0.42, 5.9 | 1.10, 6.9 |
| HTTP | 0.13, 0.9 | 0.22, 1.1 |
| The collector | 0.01, 0.0 | 0.14, 0.3 |
| **All, with the smaller ones** | **3.43, 31.2** | **13.19, 37.7** |

So the fixed cost is a quarter of the busy cores at 2M/s. Those are 0.77 times the release's, and halving the fixed cost would make that about 0.67, not 0.55.

No place in it is large. Of the nearly idle cluster's samples, waking and sleeping have 12%, Jackson 3.7%, gossip's own tasks 1.7%, the graphs' reviews of their roles 1.5%, the logs' files 1.4%, the tunnels' ticks 1.3%, the lanes' reviews 1.0% and the choice of routes 0.9%.
Most of those polls are how a failure is noticed, so a slower pace would notice it later. At 2M/s the largest of these places is what runs inside `LogFolder.withFile`, with 5.6%. On three nodes at 200,000 records/s it had only 1.9%, in equal parts for opening, writing and syncing, so the larger share is not explained.

| Tried | Result | |
|---|---|---|
| The stall watch keeps the device's statistics open | From 0.8% of the samples to 0.1% | Merged |
| The bookie asks for its free space without reading the table of mounts | From 0.4% to under 0.1% | Merged |
| Huge pages for the classes' data and the C heap, forced with `MADV_COLLAPSE` in five of ten idle nodes | Against the other five, their tasks and network went from 1.05, 1.07 and 1.10 to 1.03, 1.02 and 1.03 | Not built. It is 4% in one run, the JVM has no option for it, and it takes memory |

The first two shares before the change are from six nodes on four saturated cores, and leave out the compilers. Together they are about a hundredth, which no timing of a whole cluster can show.

**Wrong guesses.** We expected much recompiling, but after five minutes only 522 of one node's 5,319 optimised methods were discarded ones, though the collector may have freed others. We also hoped to time changes on four cores, but with the usual compilers even six nodes at 3,000 records/s saturate them.
And `LogFolder` opens its file for each call, so each sync also syncs every folder above it. That is only 0.2% of the processor time, and its cost on a real device is not measured.
