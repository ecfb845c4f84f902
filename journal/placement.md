# Which site counts what

Each triple of home regions is counted at one site, which must then hold the triple's classes of edge. Every class needs
two holders, and every record a durable copy at a partner site. Five sites give 35 triples and 5^35 placements.

All figures here are the cost model's predictions for the Halvard topology (`tercet plan`, and `--locality 0` for traffic
like `kronecker`), not measurements on links. They leave out framing and control traffic.

## What is minimised

Bytes alone give a useless plan. Sending everything to one site takes the fewest copies, and that site needs all the machines:

| `carrier` | WAN copies | Bytes a record, with credits | Cost | Largest share of the graph |
|---|--:|--:|--:|--:|
| Plan | 1.25 | 8.1 | 16.2 | 34.3% |
| Broadcast | 4.00 | 24.6 | 58.8 | 54.7% |
| Central | 1.10 | 12.1 | 25.1 | 100% |

| No locality | WAN copies | Bytes a record, with credits | Cost | Largest share of the graph |
|---|--:|--:|--:|--:|
| Plan | 2.30 | 18.0 | 40.6 | 52.0% |
| Broadcast | 4.00 | 28.2 | 67.3 | 68.0% |
| Central | 1.60 | 17.0 | 36.7 | 100% |

So the objective has three terms: bytes of edges and credits times (price + weight x delay), a little more on a fuller link;
the load of the fullest machine; and a steep charge for passing half of a link's bandwidth or a site's `max_share`.
One WAN copy of every record weighs as much as machines for one more copy of the graph. That exchange rate, and the third
that a merely kept class is taken to cost, are judgements and not measurements.

Without locality, one central site is cheaper on the WAN than the plan. What the plan buys there is balance.

## How it is searched

Each search was run once on the same objective (lower is better), from a throwaway driver around `CostModel`:

| Search | `carrier`: objective, copies, largest share | No locality: objective, copies, largest share |
|---|---|---|
| None: each triple at its middle region's home, nearest partner | 2.814, 1.25, 38.8% | 6.017, 2.60, 68% |
| Descent from there, one triple or partner at a time | 2.746, 1.27, 34.3% | 5.375, 2.43, 52% |
| **Annealing, with a move that frees a site of a whole class** | 2.695, 1.25, 34.3% | 5.286, 2.30, 52% |
| Best of 31 such runs | 2.695, 1.25, 34.3% | 5.174, 2.23, 56% |

Descent stalls because a site stops receiving a class only when the last triple with that class leaves it. One annealing run
is within 2.2% of the best of 31, and takes 0.2, 0.8, 15 and 615 ms of CPU for 2, 3, 5 and 8 sites. Its seed is fixed and
it uses `StrictMath`, so every node finds the same plan.

## What it found

Oregon is the cheapest partner of both Virginia and Singapore, so it keeps two other regions' local edges, and Singapore keeps none.
We expected the planner to move Singapore's copy to Madrid. It instead gives Singapore all ten triples of three different homes.
One site that holds all ten cross classes covers those triples with six extra holdings, where spreading them among their members takes ten.

## The miss

That plan suits only the traffic it was made for. Under `kronecker` it takes **2.57 copies, over the target of 2.5**, and Singapore
holds 84% of the graph. Planning for a blend did not give one plan that is good for both:

| Planned for `locality` | `carrier`: copies, largest share | No locality: copies, largest share |
|--:|---|---|
| **1 (default)** | 1.25, 34.3% | 2.57, 84% |
| 0.8 | 1.26, 35.8% | 2.65, 60% |
| 0.5 | 1.24, 41.5% | 2.50, 60% |
| 0 | 2.06, 58.5% | 2.30, 52% |

Memory is the wall on the main job, so the default stays at 1. Other traffic should set `locality`, or run `tercet replan`,
which plans from the measured mix.

The figures above are from before the planner was given a hedge, which brings 2.57 down to 2.47: see [routing](routing.md).
