# What grew with the square of the machines

**Problem.** At 1,000 nodes, half a second held 301 MB of gossip and 202,000 pings and their replies ([stragglers](stragglers.md#the-cost-of-an-epoch)). **The pings now grow with the nodes. Gossip is 2.4 times smaller, but still grows with their square.**

All figures are counts from `bin/jmh dev.tercet.benchmarks.EpochCost`, for 500 ms. 1,000 nodes were not run again.

| Nodes | 50, before | After | 300, before | After |
|---|--:|--:|--:|--:|
| Gossip, MB | 1.7 | 1.2 | 51 | 21.7 |
| Pings and their replies | 978 | 761 | 31,690 | 9,220 |
| The node that sends most, MB | 0.3 | 0.2 | 7.9 | 3.1 |

## Gossip

Every node hears of every other twice a second, so only a smaller report or a rarer one can help.

| Option | |
|---|---|
| Pass distant reports on more rarely as the cluster grows | Not built, though only this ends the square. Admission, routes and elections take a report that is over a second old for a replica that is behind, so each would need a digest of its own |
| Send the fields that have changed | Not built. Every new field would need code, and epochs change in every report |
| Subtract the bytes of the last report, and deflate | 1.5 times smaller at 50 nodes. One number that grows by a byte moves all that follows it |
| **The same, realigned where a shift fits better** | Chosen. About 130 bytes of a report are left at 300 nodes |

The base is the last message that the receiver has confirmed, so a site leader writes its broadcast once for all its neighbours. A receiver that lacks the base says so, and gets whole reports at once.
It is a new call of format 11, and only for twelve reports or more, so a cluster of ten nodes does not use it. We had expected four times or better, and have not looked into what the rest consists of.

## Pings

A path was pinged every 400 ms for ten seconds after any use. A stream saved that only if it had a message within 400 ms, and coarse epochs come every 500 ms. So each leader pinged all its team mates.
Now that pace is only for a peer that is being waited for, and a stream may be silent for 700 ms. All other pings of a node together come at most every 150 ms. The table has 50 ms, and the longer pause took a further quarter off at 120 nodes.
The price is that a break on an idle path may be found only by the next call over it.

Probes of a slow link all went to the other site's last node. Each node now probes the one at its own place.

## Processor time

A profile of 300 simulated nodes showed a square that no count of messages does. **Over half of the protocol's time went to reading gossip,** ten times a second on each node, and 28% to finding the replicas of parts in the reports.

- `cluster.Holders` keeps a part's replicas until one of them reports again, dies or returns. The lanes' leaders have an index too.
- The log of problems put a whole status together every two seconds, which was a tenth of the protocol's time at 120 nodes. Now it first asks whether anything is wrong.

**What is left** at 120 nodes is admission's look at all parts, the unpacking of reports, and the graphs' elections. They are about two fifths of the protocol's time there, and each grows with the cluster on every node.
