# How much more a cluster can take

**Problem.** Status said "idle 93%" at 100,000 records/s, which suggests 1.4 million, where the cluster took 670,000. In an overload it said "refused" and "idle 58%" together. It named no resource, and said nothing of how long disks and memory last.

Two different things end a cluster's rate. On one machine the processors are full at the peak, with about a tenth left idle. At the real size they are five sixths idle, and [the slowest team's time for an epoch](where-time-goes.md) is the limit. So an estimate needs both.

## Options

Only the last was built, so the reasons against the others are not measured.

| Option | Verdict |
|---|---|
| Admission's measured speed | It knows the capacity only while the cluster is overloaded |
| The planner's costs, with the running cluster's sizes | They are fitted to one kind of machine and one graph |
| Probing with made-up load | It would make T late in order to learn whether T would be late |
| **Scale each resource's use by the rate, and take the first to be full** | Every node has the figures from gossip already, but for one byte of the processors' use |

## How it works

`engine.HeadroomMeter` keeps the reports of the last half minute.

- **Processors** are those of the busiest node's machine, whoever uses them, and count as full at 90%. The least use that the node has seen is taken for their cost at any rate, if the rate was then under half of the present one.
- **Counting** is the busy share of each part's fastest leader, since a twin that loses its race is always busy. The busiest part stands for its team, and the member with most work of its own is named.
- **Links** go by the bytes that nodes have sent, against the configuration's `mbit_s`.
- **Disk and memory** (`engine.Supplies`) go by the lowest level in each third of up to three days. Rewrites take room and give it back, and a move takes it once, so the level must fall twice, and the smaller fall counts.

An epoch's price hardly depends on its records, so a light load makes the estimate too low. While the leaders are busy for under a fifth of their time, it is therefore given as "at least".

## Measured

Three sites of one node shared four cores with the driver, on a busy machine. `settled` had 100,000 subscribers. Each load began further on in its stream, so nearly all its records may have been repeats. After a minute of overload and half a minute of rest, each rate ran once for 42 s, in this order.

| Offered, records/s | Estimate | Against the peak |
|---|--:|--:|
| 50,000 | 113,000 | **-84%** |
| 100,000 | 433,000 | **-39%** |
| 200,000 | 779,000 | +9% |
| As much as it took | 715,000 | |

So it was within a third only from about a quarter of the peak on. The first row came two minutes after the start, when the nodes still used more processor time than they did later at twice the rate. The estimate cannot tell the compiler's work from the records'.
The same trial on `carrier` showed nothing, since its graph grew and its peak fell from 451,000 to 144,000 meanwhile. It did show 100,000 records/s as half of the capacity while the leaders were nine tenths idle. "At least" went by the estimated share until then, and now goes by the leaders.

## What is not known

- **It has not been held against the peak of ten nodes on 32 cores,** nor against one that counting limits. [Our one run there](investigating.md#on-32-cores) was overloaded, so status rightly gave the rate that was being taken, and named counting. `bin/suite investigating` prints the estimate.
- A sudden load is judged by its first seconds, in which the compiler and cold caches make the estimate too low.
- Racing twins and warming caches use spare processors, and would give them back. They too make it too low.
- The trend of disks and memory is tested only on made-up levels, and each node forgets it when it restarts.
- There is still no metric for the caches' hits, only for the bytes that they miss, and none for the edges that a node holds.
