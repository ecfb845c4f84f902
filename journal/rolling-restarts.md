# What callers see in a rolling restart

[Two trials](../experiments/next-format/README.md#results) had 856 and 2,568 refused attempts, and a T of up to 4.2 s. We had put nearly all of that down to nodes that were starting. The load driver picks a node at random for each attempt and only counts refusals, so it could not say what a user sees.

`experiments/next-format/probe.py` therefore records every outcome for three kinds of caller: the Python client, plain HTTP behind a balancer that checks `/readyz` once a second, and plain HTTP to one node. The plain callers never try again, and name no producer.

## Results

Six nodes at three sites, the driver at 2,000 records/s and the probe shared four cores, without TLS. Each node got SIGTERM in turn, and was started again, by `roll` in `bin/three-sites.sh`. Each column is one run, and its answers were not checked against a recount.

    PYTHONPATH=clients/python python3 experiments/next-format/probe.py CLUSTER_FOLDER

| | `b87bfda4` | With all three fixes below |
|---|--:|--:|
| The Python client: failed calls | 0 of 2,594 | 0 of 3,322 |
| Its slowest call | 2.2 s | 2.3 s |
| Behind the balancer: failed requests | 25 of 2,669 | 0 of 3,380 |
| To one node: `no_second_site` | 6 | 0 |
| To one node: `in_doubt` at the handover | 12 | 0 |
| To one node: "this node is stopping" | 12 | 0 |
| To one node: no connection, or `not_ready` while it starts | 424 | 586 |
| The oldest T in an answer | 2.0 s | 2.2 s |

**Our explanation had hidden three faults of nodes that were up and ready.** The fixes were measured only together, but each fault has its own message.

| Fault | Of the balancer's 25 | Fix |
|---|--:|---|
| [A stopping node said that it was ready](bugs/stopping-node-said-it-was-ready.md) | 15 | Merged |
| [A handover leaves batches in doubt](bugs/handover-leaves-batches-in-doubt.md) | 6 | Merged later |
| [A returning site leader calls every link dead](bugs/returning-leader-called-links-dead.md) | 4 | Fixed |

With all three, the starting nodes still counted 595 refusals, since the driver and some of the probe's callers keep trying a node that is not ready. Two ways to lower that number were rejected, by reasoning alone.
Opening the port only after joining turns each refusal into a failed connection, and takes `/livez` away. Holding a batch until the node has joined delays a client that its neighbour could serve at once.

**Orderly stops kept T under 3 s at this light load, with or without the fixes.** The trial with 4.2 s included two kills, which get no handover, and had a core less. Which of these mattered was not shown. [One stop under 70,000 records/s](slow-machines.md#seen) on starved cores reached 3.5 s, and none has been tried at the full rate.

In the first run, questions at two sites waited for up to 2.2 s when one of the voters stopped. That fits an election in ZooKeeper, whose leadership is not handed over.
