# What a machine's death costs

**Problem.** When a machine dies at 2M records/s, T should be at most 5 s old, and no acknowledgement should take longer than 5 s. On 20 machines T reached 5.2 to 6.9 s,
and the slowest acknowledgement took 4.4 to 6.6 s ([performance](past-runs.md), row 5).

## Where the time goes

`bin/jmh dev.tercet.benchmarks.FailoverTrial` cuts the power of each of 20 simulated machines on the reference network. It has no processor time and no TCP, so it shows what the protocol alone costs.

| The machine that dies | T at most | Slowest acknowledgement |
|---|--:|--:|
| Leads no lane (ten machines) | 2.3 to 3.2 s | 0.25 s |
| Leads a lane (ten machines) | 3.2 to 4.6 s | 2.1 to 3.6 s |

The table joins two runs. The first, of all 20 machines, had four producers, which all used the same lane of a site. The second, of the other lane's five leaders, had the present 16.
The changes tried below also ran with four, so the command will not repeat their figures exactly.

For a lane's leader in Singapore, 4.4 s were about 0.4 s that T already lacked, 1.7 s to notice the silence, 1.2 s for the takeover's five round trips, 0.5 s for gossip to name the new leader
at the other sites, and 0.6 s for its first epoch to reach T.

Real machines add 1 to 2.6 s. Their takeovers ended 2.6 to 3.8 s after the kill. The producers' three seconds of records then arrive at once, and the busiest duty works off a backlog at only
[1.1 to 1.7 times real time](leaders.md#measured). The new leader's connections are also cold, though that share was not measured by itself.

## What was tried

Each change was simulated for the same four leaders.

| Change | T at most | Kept |
|---|--:|---|
| None | 3.9 to 4.4 s | |
| A reader of a dead node looks for its successor every 50 ms, instead of every 250 ms | 3.7 to 4.5 s | No. The wait is for gossip, not for the reader |
| A node counts as dead after 1 s of silence, instead of 1.5 s | 3.4 to 4.1 s | No. It gains under half a second, and a busy machine's pauses would cause more failovers |

A refused connection would show at once that a process has been killed. It was not used, because a machine that loses power refuses nothing, and that is the case to be met.
What remains is a standby leader with its ledger already open, which would save about three of the five round trips, and more processors for the busiest duty.
