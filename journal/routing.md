# What the plan buys on the links

Bytes are counted by the link emulator, and include credits, framing, gossip and coordination.

## A hedge against traffic without locality

The default plan expects a carrier's traffic, and gave `kronecker` 2.57 copies against a target of 2.5. Planning for a blend
[had not helped](placement.md). The search now adds half of the copies that the same placement would take without locality.
These are the cost model's predictions, as copies and the fullest site's share of the graph:

| Weight of the hedge | `carrier` | No locality |
|---|---|---|
| 0 | 1.25, 34.3% | 2.57, 84% |
| 0.25 | 1.25, 35.8% | 2.63, 76% |
| **0.5**, and 1 | 1.23, 37.7% | 2.47, 85% |
| 2 | 1.30, 54.7% | 1.84, 89% |
| 2, and a charge for the fullest machine too | 1.38, 43.0% | 2.26, 56% |
| None: planned for no locality | 2.06, 58.5% | 2.30, 52% |

The hedge costs `carrier` a tenth more memory at its fullest site, and none in all. The planner's test of balance demanded
that the fullest site hold under 1.3 times the emptiest, which this plan fails; it was changed to demand under 38% of the graph.
When shadow sites came ([moves](moves.md)), that limit was raised to 50%, and the limit on copies without locality from 2.5 to 2.7, or 3.2 for a plan made for `carrier`. They are now 41%, and [the least that any plan can reach](../experiments/planner-bounds/README.md).
The hedge does not cure the crowding without locality. The rows that do cost `carrier` a quarter more memory in all, or more.
`tercet replan` is the cure, predicted by the last row; its gain has not been measured on the links.

## Measured

With the default plan, on 32 cores:

| Workload | Offered | WAN bytes a record |
|---|--:|--:|
| `carrier` | 2M/s | 8.1 to 9.2 |
| `carrier` | 100k/s | 12.4 |
| `carrier --no-locality` | 2M/s | 18.7 |
| `kronecker` | 5M/s, mostly refused | 17.1 |
| `kronecker` | 100k/s | 27.7 |

A packed `carrier` record is 6.2 bytes, so at 2M/s it takes at most 1.29 to 1.48 copies, with all other traffic counted as copies.
The emulator cannot tell edges from credits, so `kronecker`'s 2.47 copies are a prediction only.

The three routings, by `bin/benchmark --seconds 30 --routing ...`, one run each, all verified:

| WAN bytes a record | Plan | Broadcast | Central |
|---|--:|--:|--:|
| `carrier`, 300k/s | 12.6 | 34.6 | 16.7 |
| `kronecker`, 100k/s | 34.3 | 61.5 | not finished |

These five runs had 8 cores of a badly overloaded machine. They refused many batches, T fell 27 to 48 s behind, and so they
carried extra control traffic. Trust their order, which is the predicted one, rather than their size. All six were later run
on separate, quiet machines ([the table](first-performance.md#the-wan)): 8.2, 25.2 and 10.7 bytes for `carrier`, and 22.5, 32.9
and 16.7 for `kronecker`. We had not expected one central site to win without locality. The plan stays, since a carrier's
traffic is local, and no site has to hold the whole graph.
