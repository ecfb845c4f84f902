# Large sites

**Problem.** The first trial on 150 machines of two cores, 30 at a site, [never published a T](leaders.md#what-went-wrong). We looked for whatever grows with the square of the machines, and then ran it again.

## Messages

Whole engines on the simulated runtime, with 150 nodes and 30 parts. These are the messages that a node sends or receives in a second, a call and its reply counting as one.

| | Mean, before | After | Busiest node, before | After |
|---|--:|--:|--:|--:|
| Gossip | 222 | 77 | 660 | 660 |
| Pings | 46 | 56 | 265 | 86 |
| Feeds | 782 | 781 | 1,830 | 1,829 |
| Between parts, under load | 1,813 | 1,888 | 2,204 | 2,328 |

- **Gossip** went from every node to every neighbour. Now only the first four live nodes, the *seeds*, talk to everybody, and they pass on the others' reports. Sites of up to four nodes are unchanged.
  The other option was to broadcast only while the leader is silent. That has two modes, and a node that is cut from its leader alone would hear nobody.
- **Pings.** Every node pinged every other site's voter. Now four nodes share one target. A stream that is flowing also saves pings, or they would have replaced the gossip that was taken away.
- **Gateways** began at the nodes that also lead the site and its lanes. They now begin with the others. This came after the table.

The site leader still forwards 6 MB/s of reports. Most messages are the epochs' own, and a node's share of those grows with the parts.

**Wrong guesses.** We took the protocol's scans over all nodes for costly, but all of its code used under 40 ms of a node's second when idle. Asking gRPC for three messages at a time saved nothing either:
a message each way cost about 80 µs with and without it.

## Waiting for the busiest node

The cluster then started, and was fresh within a minute. But it took 2.4M records/s, less than 80 machines did, with its processors half idle. We cannot say which change let it start, since the traffic inside a site had a larger MTU this time too.

For these runs, each leader logged where its time went, and whose message had come last. An epoch with records took 100 to 220 ms, and a typical leader spent more than half of it waiting.
At every site, the site leader came last far more often than its share, and so did one or both of the lanes' leaders. At three sites, one ordinary node did as well. The lanes' leaders were 50% to 75% busy, against a mean of 49%.

A trial build kept the first three nodes of a large site free of replicas, and had two of them lead the lanes. The run on 100 billion edges used it.

## One hundred billion edges

[That run](past-runs.md#a-graph-larger-than-memory) met the targets for disk and memory, and missed the rate. It found four things.

1. **The preload dated its files 1970.** A shard is rewritten at least every six hours, so all 2.4 TB were due at once. The earlier run on 10 billion edges was founded in the same way. A restore from an old backup should do the same, but we have not tried one.
2. **Cold nodes of two cores recover slowly.** With no warm-up, feeds fell silent, links were taken for slow, and an epoch took 3 to 4 s. Ingest resumed a minute before T did, and so piled up 68M records.
3. **Probes of slow links all go to one node**, the last of the other site. Each node that has complained sends its own, of up to 8 MB. Minutes after the restart, lanes still had distant partners, and the last node was the busiest and the latest at all five sites.
   We infer that the probes were the cause; their traffic was not counted.
4. **Admission lets records in by fits.** It allows 3.5 s of backlog at the speed that it has seen. With T about 2 s old even without a queue, many epochs were empty and the rest were large, and the rate took over a minute to climb back to 1M/s.

## What is left

- A duty goes at the pace of its slowest part in each of two or three rounds. Letting a part look up the next epoch's records while it waits would hide much of that.
- A lane's gateway deals it to every part at its site, so gateways are the next busiest nodes.
- The best plan gives one duty no triples, so one site's machines hold and count half as much as the others.
