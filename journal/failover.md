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

A refused connection would show at once that a process has been killed. It was not used at first, because a machine that loses power refuses nothing.

## Half a second to notice

The goal became a p99 of 3 s through any death at 60% of the peak, where a run had 5.8 s. A record's delay is then about its usual second, and the pause. So the pause must be under 2 s, and noticing alone took 1.5 to 1.75 s.

`cluster.Lookout` uses the calls that gossip makes anyway. A neighbour is dead once it has missed a report, and has refused a call or left one unanswered for four waits of about 0.1 s. The other nodes of a large site take the word of its speaker.
That is about what a lane's failover costs, so a wrong guess at most doubles a stall. It differs from the shorter silence above in three ways.

- The waits grow where all replies are slow, and the observer's own pause uses up only one.
- A node that has been slow to answer gets the whole 1.5 s for a minute, so one that keeps pausing is given up once.
- A ping through a third node must fail too. **The first version had none,** and took a broken path between two neighbours for a death.

**The second version also gave a stalled node's parts away,** so a pause of 0.8 s made its team change leaders. Waking a twin costs far more than moving a lane. Its neighbours now keep it in their teams for the whole 1.5 s unless it has refused a call, while lanes, gateways and the other sites go by the quick verdict.

## Fewer trips to the registry

With the quick verdict, a takeover's own time was the largest part: three trips to the registry of 0.2 to 0.5 s each, one to the partner, and a fourth before the first batch.

| Change | Saves | Why it is safe |
|---|---|---|
| The new ledger is created while the document is read, under the old writer's term from gossip | With the next, one trip | A writer deletes only unlisted ledgers of lower terms. If the document has a later term, the ledger is discarded |
| The claim is left out if a bookie nearby vouches for the end | | The write that lists the new ledger fails if the old writer has moved. The next attempt then claims first |
| The check for a retirement begins once the old leader is fenced | One trip before the first batch | A survivor's takeover after that check either defeats this one, or fences it |
| Each node keeps a session with a second voter, and drops that with a dead one at the verdict | About five round trips, and 2 s after a loss of power, if the dead node was the site's voter. This is reasoned, since the simulation has no sessions | It only chooses where requests go |

| Not built | Why |
|---|---|
| A second ledger that is listed in advance, so that leaving a dead bookie needs no registry | Every takeover would have to prove that it was never used, from other bookies. At a site of two nodes, [a death beside a restart](bugs/death-beside-a-restart.md) would stop a lane again |
| Confirming on three bookies of four | Either two copies cross the link, or the partner's bookie is on the path as before |
| A successor that keeps the document at hand | It changes several times a minute, and fencing by a stale one costs more than the trip saves |

A log also leaves a bookie whose node is slow, and one at its own site that is 0.5 s behind the other two. A slow leader refuses only unnamed batches while it hands over, since the others can be sent again.

**Moves must be rare.** On 120 crowded machines some lane changed its leader every second or two, and each change cost up to 3.3 s. A lane that has moved now stays for 30 s, unless its leader dies or stops.
The shortcut also keeps the claim while the old writer is alive, since that could otherwise move to a new ledger first. At the real size lanes still moved too often, so [a handover](lane-handover.md) has replaced that stay.

## Measured

These are single runs of `FailoverTrial`'s clusters in virtual time, on the reference network. Each cell is the oldest T and the slowest acknowledgement, in seconds. Without a fault, T is 0.9 to 1.5 s old there.

| Death | Nodes at a site | Before | The quick verdict | And the shorter takeover |
|---|--:|--:|--:|--:|
| `c-4` is killed | 4 | 4.1, 3.3 | 3.3, 2.4 | 2.6, 1.3 |
| `c-4` loses power | 4 | 4.4, 3.3 | 3.4, 2.6 | 3.1, 1.6 |
| `d-3` loses power | 4 | 4.2, 3.1 | 2.8, 2.0 | 2.8, 1.5 |
| `a-1`, a voter, is killed | 2 | 4.2, 3.3 | 3.1, 2.1 | 2.4, 1.3 |
| `a-1` loses power | 2 | 4.4, 3.4 | 3.2, 2.3 | 3.0, 1.7 |
| `e-1`, Singapore's voter, loses power | 2 | 4.3, 3.9 | 3.6, 3.1 | 3.1, 2.1 |
| `e-2` is killed | 2 | 4.0, 3.0 | 2.7, 1.6 | 2.4, 1.4 |
| `e-2` loses power | 2 | 4.1, 2.9 | 3.2, 2.0 | 2.6, 1.6 |

The last two columns are from before the ping through a third node, which adds up to 0.2 s at a distant site of two nodes, and before stalled nodes kept their parts. The columns also differ by changes to gossip that were made meanwhile.

On real processes, `experiments/failover/deaths.py` ran three sites of two nodes on four cores of a busy machine, at 40,000 records/s, with only the quick compiler. That is one run, and its share of capacity was not measured.
The p99 was 0.98 s when calm, 1.78 and 1.81 s across two kills, and 1.54 and 1.78 s across the returns. Nothing was refused, and the slowest question took 0.3 s. At 60,000 records/s with both compilers, the same cores were overloaded before any death.

**The refusals at a node's return were the driver's.** It chose a node at random, also one that was starting, and that rightly says `not_ready`. Our clients stay with a node that works, and the manual tells a load balancer to go by `/readyz`. The driver now does so too, once a node has failed to answer.

## The clients

A client needed 4 s to leave a node that had lost power: a second until it probed `/livez`, and three for that probe. It now probes after 0.35 s. If that is unanswered for 0.5 s, it probes the next two nodes, and leaves as soon as one of them answers. Python's times are 0.4 s each.

| Other option | Why not |
|---|---|
| A shorter timeout for the probe | On a full uplink, or in the client's own pause, every node would look dead, and each resend would fill the link further |
| Send a second copy of every slow request | Batches that a lane is holding back, and questions that wait for T, would double the load just when it is highest |

A change still waits for the whole 4 s, since leaving it puts it in doubt. A machine that [refuses the probes](bugs/clients-waited-for-a-restarted-machine.md) is left after about 1.5 s.

**The 21 unanswered questions at the real size were the driver's.** It asked a random node once. It now asks a second if the first is silent or not ready, as the clients do, and the time of both counts. So its figure for unanswered questions cannot be compared with earlier ones.

## A death and a return under load

`experiments/failover/deaths.py VICTIM --rate 2200k --warm-up 22` ran ten nodes on 32 quiet cores at `5d3ee25c`, once for each victim. The rate is about 60% of the peak of 3.3 to 4.2M/s that `af4f4d58` had on `carrier`. This build's own peak was not measured beside it, and may be higher.
The node is away for 10 s. Each p99 is of the batches that were due in its phase, which for the death is only 12 s, so it is nearly the worst of them.

| Victim | p99 when calm, s | Through the death | Through the return | Slowest question, s |
|---|--:|--:|--:|--:|
| `oslo-2` falls silent | 1.13 | 2.85 | 1.99 | 0.7 |
| `madrid-2` is killed | 1.09 | 2.81 | 1.70 | 0.8 |
| `singapore-1`, a voter, falls silent | 1.12 | **3.94** | 2.42 | 1.0 |

Nothing was refused, every question was answered, and the sampled counts were right. The goal of 3 s was met twice, and missed at the most distant site. The logs were not kept, so that miss was not traced, and it is not known whether the victim led the voters.
No older build took turns with this one, so the table shows no change's own gain.

## What stands in the way

- If ZooKeeper's leader loses power, its followers wait 2 s before they vote, and T and every takeover wait for that. The verdict could start the vote, but only the leader's neighbours have it, and a wrong one would cost an election. The voters' own probes know after 1.2 to 1.5 s, and need another round to learn that no detour is left, so they would gain nothing. This was reasoned, and nothing was built.
- A partner's bookie whose disk is slow, on a machine that is not, is left only after 1.5 to 2.5 s, since a lane cannot tell it from a lossy link. At a site of three nodes or more, it is [shunned at its second stall](lane-handover.md#acknowledgements-that-pause-with-no-fault).
