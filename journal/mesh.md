# Going round a broken path between two nodes

## The problem

The protocol had two kinds of network fault: a node is gone, or a link between sites is. A bad switch port, a stale
firewall rule or a wrong route is neither, and [froze T for as long as it lasted](bugs/partial-partitions.md). So the
simulation got an act in which one node loses whole sites, one neighbour, or a random half of its peers, in one direction
or both, for 20 s. **137 of 600 seeds failed**;
the 42 that we looked at had all broken freshness.

## Options

| Option | |
|---|---|
| Teach each part | Gossip, feeds, forwarded batches, questions and replicas' copies would each need a way round. Not built: we had patched one case like that, and the next two looked nothing like it. |
| A node with any broken path steps down | Turns the fault into one that is already handled. Not built: both ends see the same break, so both replicas of a part might step down, and a small fault would become an outage. |
| **Mend the network underneath** | One class, and everything above it stays as it is. Chosen. It cannot carry BookKeeper's or ZooKeeper's traffic, so a little of the second option is needed too. |

## How

`cluster.Paths` probes the peers that a node has used in the last 10 s, and each site's voter, unless a call has just
been answered. When one falls silent, it is probed through a few nodes of either site. **Only a reply that comes round about,
while none comes directly, counts as a broken path.** A dead peer and a busy processor silence both alike, so they change
nothing. `Mesh` then sends calls and streams through that relay until a direct probe is answered again.

A node with broken paths to two sites or more, and to more than one of its neighbours has, is *stranded*. Its lanes are taken over, and
it is the last choice as a gateway. Logs prefer bookies that they reach directly.

## What the simulation said

The runs of a single act called `Simulation.run` with that act alone, from a throwaway main class, so no command in this repository
repeats them. The mixed seeds are `SimulationTest`'s. Each change deals the seeds anew, so a row's failures were not all replayed after its fix.

| Version | Seeds | Failed | |
|---|--:|--:|---|
| Before | 600 | 137 | |
| The mesh; stranded means "has lost every other site" | 600 | 7 | The owner reached a bookie but no voter, so it could not change partners |
| Stranded also means "has lost most voters" | 1,500, and the 2,049 mixed ones | 3 | A node that is heard but hears nobody seemed alive. A node that had lost its own site stayed a gateway |
| A deaf node stops sending reports; stranded gateways come last | 1,200, and the mixed ones | 3 | A node that reached one or two peers could not tell a lost voter from a dead one, or tried bookie after bookie |
| Stranded means "has broken paths to two sites" | 2,400 | 1 | The successor lost a race with the old owner's change of ledger, and then read from the bookie that it could not reach |
| The successor tries again at once, and reads from a bookie within reach | 2,400 | 0 | T was at worst 10.5 s old |

We twice tried to list what a log's writer needs, and twice missed a case. Asking only "is this node the common factor?" is simpler, and held.

With real processes (`PartialPartitionTest`, load average up to 124), the second and third faults of the bug cost 3.4 and 2.7 s. A lane's owner
that lost every site cost 4.2 s, and ZooKeeper's leader 7.3 s.

**A wrong guess:** that probes would be harmless on a starved link. There, some get through by luck, so paths flapped between
direct and relayed, and each change restarted a feed's wait for silence. Now a new relay must answer promptly, and silences add up
across broken streams.

## Starved links: one feed's finding is everybody's

The same logs showed why a starved link was the simulation's worst single fault. The lanes' readers found it slow and left
it; only then did the credits have a backlog, and their readers had to find it out again. Now a complaint is gossiped
(now part of [`LinkHealth`](link-health.md)), and all feeds at both ends prefer a path without one. Over 1,200 seeds of `LINK_FAULT` alone:

| | Runs with T 9 s old or more | Worst |
|---|--:|--:|
| Before the mesh | 34 | 13.6 s |
| With the mesh | 50 | 13.9 s |
| A stream that is opened again gets only the rest of the wait | 40 | 14.0 s |
| And shared complaints | 9 | 12.6 s |

The price: a wrong complaint moves all of a link's feeds to a detour for at least 20 s, not just one.

## What it does not do

- A node that reaches no voter gives no default answers. It says `no_quorum`, and clients ask another node.
- A relay is one hop. If no single node reaches both ends, they count as dead to each other.
- Every node probes every voter about twice a second. That has not been tried on more than 20 machines.
