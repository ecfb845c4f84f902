# Winning back the speed of one machine

**Problem.** With the graph in files, `bin/benchmark --rate 2M --seconds 30` took 23 cores where `80fd9a5` takes 16, and its p99 had doubled. [performance.md](past-runs.md#on-one-machine) has the results.

The times below are from a virtual machine of 32 cores that ran nothing else, but whose host was often busy. Profiles are from async-profiler on another, overloaded machine, at 300,000 records/s in epochs of 500 ms.
They showed no one culprit in the counting: apart from the tally's look-ups, no method had more than 2.2% of the time. But 9 of the 23 cores did no counting at all.

## Kept

| Change | Why | Effect |
|---|---|---|
| All of a node's tasks share one carrier thread | They take turns anyway, so each further carrier only cost a system call when the turn passed | With the next two rows, the tasks went from 3.3 cores to 1.6. With seven carriers again, one run took 2.9 |
| Timed waits use an alarm of our own | The JDK's timer thread is woken when a wait begins and when it ends early | Not timed alone |
| gRPC's callbacks run on the network's threads, which also ask for the next message | Each message had crossed between threads three more times | The network went from 2.5 cores to about 2.1 |
| Credits are summed while the changes are applied | The leader of the busiest duty has the least time to spare | Not timed alone |
| A local cluster's JVMs inline less | Ten of them compile the same code | The compiler went from 3.4 cores to 1.3. The counting seems up to a tenth slower, so a long run gains less. Deployments are unchanged |
| A follower stays with its own site's leader while that is ready | It had turned to the other site as soon as its leader was 1 s behind | Not told from noise. It still changes back and forth while its leader is 1.5 to 3 s behind |

An almost idle cluster of ten nodes went from 4.9 busy cores to 3.7. That is one run each, of the first 96 s, on the overloaded machine.

**A risk.** With one carrier, a task that blocks in native code stops all of the node's tasks. Such work must be offloaded, as it had to be before. Name look-ups moved to a thread of their own.

## Dropped

| Attempt | Result |
|---|---|
| Four parts | 19.9 to 21.5 cores against 18.5 to 19.1, at about the same p99; four runs each, in turn |
| A warm-up of 35 s | The compiler still took 3.1 cores; one run |
| Compiling later (thresholds about ten times as high) | The compiler took 2.5 cores, and the tasks and the network 0.7 more; one run |

## Wrong guesses

- **That the extra WAN traffic came from a site that had fallen behind,** or else from the tunnels' resends. Runs that kept up had it too, with almost no resends. Counted by feed, a record costs 6.25 bytes to the partner, 2.4 in lanes, 0.3 in credits,
  0.2 in gossip and questions, and **0.6 to 0.8 in changes**. While a cluster starts, followers briefly ask a gateway for changes, and it goes on fetching them for 5 s after they have left.
- Our first count by feed included the warm-up's scratch cluster.

## What is the wall now

The leaders of the busiest duty. In the run's last five seconds an epoch of 100 ms took them 50 ms for the pass, 10 waiting for each other, and 25 for applying, summing and logging.
On a busy host that passes 100 ms, and T falls behind. `80fd9a5` spreads an epoch over all of a node's threads, and so has more in reserve.
