# Look-ups for a service

## The problem

Call screening wants 20,000 single look-ups a second from a node, with a p99 of 10 ms, beside the ordinary load. An analyst's token waits for a line in the audit log for each new number, and a trial used up its daily quota in under four minutes. Only an operator's token had no quota, and that can also erase subscribers.

## What was chosen

The role `service` only reads, and its requests are counted in memory, as batches are.

Every question is a task on the protocol's one thread, and often a call to the site's other node. So a service's look-ups of one tally that arrive within a millisecond share a question. This was reasoned beforehand, and its gain by itself was not measured.

| Option | Verdict |
|---|---|
| Read the tally from HTTP threads | Rejected. Its table changes under the reader, and it is ahead of T, so an answer needs the log too. |
| Cache answers for one T | Rejected. Screening rarely asks for one number twice within an epoch. |
| Share a question whenever another is under way | Rejected. Questions would grow only once the protocol's thread was saturated, which is what must not happen. |
| Share one question among all numbers | Rejected. One number from a distant site would delay all the others by a round trip. |

## Results

`experiments/other-systems/measure look-ups`, three runs, with ten nodes, the load driver and the client all on one 32-core machine, without TLS. The client has 200 connections, and times each look-up from when it was due.

| 20,000 look-ups/s at one node | p50, ms | p99, ms |
|---|---|---|
| Seconds 9 to 27 after the node's first look-up, under 2M records/s | 4,074; 1,401; 52 | 7,195; 3,388; 544 |
| Afterwards, with no records arriving | 2.5; 2.1; 2.3 | 7.0; 5.0; 5.7 |

None failed, no batch was refused, and T stayed 1.0 s old. **The target is met without load, and missed under it.**
Under load a queue built up early and had drained by the end of each run, so the node then answered more than 20,000 a second. The likely cause is that 9 s is too short a warm-up while ten JVMs compile at once, but that is a guess: the run was too short to show a steady state, which was a mistake.

## Where the time goes

We had suspected two waits. A local answer waited for two syncs each time T advanced, so that it could not go back after a restart. That file was needless, since a node answers only once it has read T through the quorum, and it is gone.
Its gain by itself was not measured. The other suspect, the wait for a tally's commit, is small.

One run without that file had timers inside the node, under 2M records/s, at `7b4ed316`. The table has the range over the last three spans of 15 s, during one of which a profiler ran.

| Step | p50, ms | p99, ms |
|---|--:|--:|
| From the HTTP thread to the protocol's turn | 0.1 to 0.3 | 7 to 16 |
| Waiting for a tally's commit | 0.03 | 1 to 5 |
| Undoing the changes after T, on another thread | 0.2 to 0.3 | 7 to 14 |
| The whole call to a tally | 0.9 to 2.2 | 19 to 40 |

**No one step is slow. Every passing of work to another thread has a long tail.** The machine was 80% busy with 44 runnable threads, so we put that down to waits for a core. The node also paused for its collector about twice a second, for 3 to 20 ms.
The HTTP threads took 2.8 cores, or 140 µs a look-up, and over a third of that in parking and waking.

The seconds are a queue in the client. Each of its 200 connections has 10 ms for a look-up, so whenever the mean is longer, as on a cold JVM, the backlog grows without bound.

| One run each: p50 / p99 in ms | Seconds 0 to 15 | 15 to 30 | 30 to 45 | 45 to 60 | 60 to 75 |
|---|--:|--:|--:|--:|--:|
| All on 32 cores, four of which had other work at first | 3,902 / 4,835 | 97 / 3,385 | 26 / 272 | 686 / 2,396, profiled | 5.6 / 424 |
| The site's two nodes and the client on 10 cores of their own | 14 / 625 | 8.0 / 127 | 12 / 131 | 9.6 / 235 | |

**So the target is missed more than tenfold, also once the JVM is warm.** A warm-up alone, which was our first guess, does not explain it. These are untried, in the order of what we expect from them:

1. Answer without a thread for each request: parse on the selector's thread, and let the thread that has the shared answer write all the replies.
2. Give the counting threads a lower priority than the protocol's and the HTTP threads.
3. A collector without pauses, since the present ones alone fill about 1% of the time.

## Cores, counting or collections?

`experiments/other-systems/waits` reads from the kernel how long each thread has run, and how long it has waited for a core. This is one run of three sites with one node each. The node that was asked had two cores, and the client a third. Other work on the machine was not kept off those cores, though most of it had the lowest priority.

| Look-ups/s | Records/s | p99 of each 15 s, ms | Request threads running / waiting for a core | Offloaded work, cores | Time in pauses | Longest pause |
|--:|--:|--:|--:|--:|--:|--:|
| 10,000 | 0 | 111; 20 | 0.9 / 4.8 | under 0.01 | 0.6% | 28 ms |
| 10,000 | 20,000 | 77; 34; 404 | 0.9 / 9.5 | 0.05 | 0.6% | 44 ms |
| 20,000, answered at 18,000 | 20,000 | 3,825 | 1.4 / 31 | 0.08 | 0.6% | 16 ms |
| 10,000, answered at 7,400, with all nodes and the driver on the two cores | 20,000 | 5,195 | 0.9 / 40 | 0.11 | 0.9% | 52 ms |

**Here the tail follows the wait for a core.** The pauses hardly change from row to row, and counting takes a tenth of what the request threads do. A look-up costs about 110 µs in those threads and Jetty's, so look-ups starve each other: each shared answer wakes all its requests at once.
That supports the first of the three ideas above. It would not be enough, since pauses of over 10 ms already take most of the 1% that a p99 allows.

The load was a hundredth of the ordinary one, so this run does not say how much counting adds at 2M records/s. Nothing was changed, and the target is still missed.
