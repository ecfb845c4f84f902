# What an idle cluster costs

Ten idle nodes took 1.9 cores, and now take 1.25. **The target of one is still missed.** Timers that ring together saved a tenth. [A later attempt](hand-offs.md) gained little. [A lighter transport](calls.md) and [fewer turns and messages](#fewer-turns-and-fewer-messages) came later.

## Where it goes

These are the threads of ten idle nodes with two parts, from `/proc`, on six crowded cores. The compiler's 0.4 cores are left out.

| Threads | Cores | Times scheduled a second |
|---|--:|--:|
| The carrier of all tasks | 0.78 | 4,200 |
| gRPC's network | 0.43 | 4,100 |
| Tunnels | 0.27 | 2,300 |
| Alarms | 0.12 | 1,900 |
| ZooKeeper, BookKeeper and the rest | 0.6 | 7,500 |

A flight recording of two nodes showed about 300 waits a second on each that ended by their timer. Nearly all were polls: followers, elections, logs, and feeds that waited 250 ms for an epoch of 250 ms.
Of the samples in Java code, 11% were in sending replies and 6% in choosing routes. No one place is large. Our reading is that the cost lies in waking threads whose caches are cold.

## What was tried

1. **Timers ring together** (`jvm.Alarms`). A wait of 50 ms or more ends on a tick of 25 ms, so one wake-up serves many polls, and a sleep no longer ends with an exception.
   Lanes seal with `sleepExactly`, since a late seal delays every answer.
2. **Fewer reviews.** A feed that keeps pace reviews its route once a second, and its first wait lasts 750 ms.
3. **One packet.** A reply is handed to its connection's thread without waking it. The sender lets the other tasks run, and then wakes the thread once.

Each cluster had ten nodes, four parts and eight cores of its own, and was measured for 20 s, from 40 s after its start. The first two rows ran side by side, in turn with the last two.

| | Idle cores, without the compiler | Thousands of times scheduled a second |
|---|---|---|
| Before | 2.11, 2.14, 2.79† | 22.6, 22.6, 20.7† |
| With 1 | **1.91, 1.90**, 2.59† | 18.2, 17.8, 17.6† |
| With 1 and 2 | 1.94, 2.16, 1.85 | 17.9, 17.9, 17.6 |
| With all three | 2.05, 2.12, 1.86 | 16.9, 16.7, 16.6 |

A third cluster took 200,000 records/s on the other 16 cores (`bin/suite --rate 200k --seconds 40 paced`), and all its answers were right.

| | Cores | p99 from record to answer, s |
|---|---|---|
| Before | 8.0, 7.8, † | 1.22, 1.19, 70.5† |
| With all three | 7.7, 7.5, 7.6 | 1.13, 1.07, 1.18 |

† In this run the loaded cluster all but stopped: T became 54 s old, on 2.9 busy cores. The virtual machine waited 32 s for its host's processors, against 1 to 8 s in the other runs, and the idle clusters were slow too.
So the host is the likely cause, but the logs were not kept. Every cluster in both tables had [the rule for late sites](late-sites.md), which is not in the product either.

Only the first change is merged. It costs up to 25 ms on every poll and timeout, such as a replica's look at who leads. The simulation does not model the ticks, though it draws polls of up to 150 ms.
The other two showed no gain beyond the noise, and are [patches](../experiments/feeds/README.md). We had expected 0.08 cores from the second and 0.15 from the third.

## One thread for gRPC and the tunnels

A message to another site wakes gRPC's thread and then the tunnels' thread, at both of its ends. [A patch](../experiments/feeds/README.md) runs such connections on the tunnels' own thread.
Ten idle nodes with two parts ran on four crowded cores, and were measured for 20 s, from 150 s after their start. Each row is one run, and the last two also copy replies less often.

| | Cores of those two kinds of thread | Times that they were scheduled a second | Cores of the tasks' thread, as a control | All cores |
|---|--:|--:|--:|--:|
| Before | 0.60 | 6,600 | 0.59 | 1.83 |
| Shared at the calling end | 0.60 | 5,600 | 0.59 | 1.81 |
| Shared at both ends | 0.55 | 4,900 | 0.57 | 1.73 |

**So our reading above was mostly wrong: a quarter fewer wake-ups saved a twentieth of a core.** The cost seems to lie in running so much cold code for each message, on whichever thread.
That gain is too small to put TLS and decoding on the thread that times the tunnels' resends. Only fewer messages can reach the target.

## One stream for all feeds

It was not built on gRPC, but [the transport that replaced it](calls.md) works in this way. HTTP/2 already carries all streams between two nodes on one connection, each with its own flow control. A stream of our own would add only that messages of the same moment share a write and a wake-up,
and the third change is the cheap way to have that. It removed about 1,000 of 18,000 wake-ups. The likely reason is that the feeds between two nodes do not move at the same moment, because each lane's seal arrives after its own delay.

So a shared stream would gain only if it also held messages back, which makes answers older.

## Fewer turns and fewer messages

We counted the turns of each kind of task, in ten idle nodes with four parts. There were 18,200 a second. About 5,500 were of graphs and tallies, most of which, by our reading, were woken by gossip only to find that they were still wanted. Feeds took 5,700.

| Change | Why | What it costs |
|---|---|---|
| Gossip wakes one waiting task, which checks the others' conditions (`Signal.selective`) | A turn costs far more than a condition | Such a condition must not ask which task it is in. One did |
| A poll that times out throws nothing | Each made two exceptions | |
| A feed that keeps pace reviews its route once a second | Choosing routes took 3% of an idle cluster, and 0.6% at 2M records/s | A reader returns to a better route up to 750 ms later |
| Loops replace Java's streams where every message passes | A quarter of the tasks' time was inside streams | |
| Heartbeats come after 650 ms, and not 400 | [Coarse epochs](larger-epochs.md) come every 500 ms. So from 16 parts on, and whenever T was late, every feed sent a heartbeat between any two of them | A healthy stream is nearer to its limit of silence |
| After 30 s without a record in any lane, lanes seal every 500 ms | Most messages follow from seals | T is 125 ms older on average while idle, and the first record may wait 250 ms longer |
| A local cluster that warms up also touches its first heap | At 2M records/s, 2.9% of all time went to page faults inside the collector's pauses | The work only moves to the start, and that memory is taken at once |

Ten idle nodes with two parts shared four cores. Each row is one sample of 15 s, without the compiler. The host's speed varied by a quarter, so the last column divides by ZooKeeper's servers, whose work did not change.

| | Cores | Thousands of times scheduled a second | Against the control |
|---|--:|--:|--:|
| Before | 1.87 | 14.5 | 100% |
| With the new transport | 1.77 | 12.1 | 86% |
| And the first five changes | 1.73 | 12.1 | 75% |
| And idle seals, in JVMs that were 30 s older | 1.39 | 9.5 | 64% |

The first five were not timed one by one, and the heartbeats' gain with many parts is reasoned.

On a quiet machine of 32 cores, `7af7dd32` and `127c404c` took turns at `bin/suite --depth sample paced`, and their threads were read from `/proc` for 20 s. Much else changed between them. Second replicas no longer compute, which also saves turns and messages, so these are upper bounds on the gain of this page and the transport.

| Cores at 2M records/s, three runs each | `7af7dd32` | `127c404c` |
|---|--:|--:|
| Calls and tunnels | 1.61, 1.56, 1.59 | 0.92, 0.96, 0.91 |
| The tasks' thread | 1.46, 1.46, 1.49 | 1.05, 1.13, 1.04 |
| The collector's pauses | 1.53, 0.37, 0.36 | 0.23, 0.24, 0.23 |
| The compiler | 0.95, 0.88, 0.93 | 0.86, 0.92, 0.84 |
| Counting and files | 13.9, 12.9, 13.0 | 8.5, 9.0, 8.5 |

So the counting alone still takes more than the target of 8 cores. One run each of `bin/suite idle` gave 1.86 and 1.25 cores, with the compiler.

**Wrong guesses.**

- That the kernel was the place to look. Under the profiler, 7% of `settled` was in switching threads. But the profiler sets a timer at each switch, and with one that does not, an idle cluster spent only 15% of its time in system calls.
- That refused batches were worth a protocol of their own. Reading and dropping their bodies took 0.2% of `settled` and 0.6% of the peak on `young`, and a client that sends `Expect: 100-continue` is spared it already.
- That the change log was read back to be served. It has its newest epochs in memory.

**What is left** is flat. A third of an idle cluster is the tasks' thread, where the largest items are feeds, gossip, and the polls of admission and of the graphs' roles. ZooKeeper and BookKeeper take a quarter.
A tunnel acknowledges most small messages with a packet of its own. Sealing only once a second would save more, but a replica that trails by a second counts as behind.
