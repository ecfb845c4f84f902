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

An epoch's price hardly depends on its records, so a light load makes the estimate too low. Status therefore says only what it knows:

- While the leaders are busy for under a fifth of their time, there is **no estimate**, unless a link is the limit. At first it was given as "at least", and an idle cluster then said "3 of at least 6 records/s are in use (49%)".
- The processors give **a lower bound** until the estimate is within 1.3 times the rate. Status then says "at least", and that "at most" such a share is in use.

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

On 32 cores, `bin/suite investigating` at 2M records/s gave 3.2M/s, limited by the processors, where other runs of `settled` peaked at 5.0 to 5.3M/s. That is **36 to 39% too low**, with nearly two thirds of the processors' capacity in use.
The nodes took 16 cores at 2M/s, and the machine is full at 5M/s. A line through those two points leaves about 11 cores at no rate, where an idle cluster takes a few. So the difference is work that shrinks as the rate rises, such as racing, and we found no figure in gossip that gives it.
By that line the estimate comes within a fifth once it is under 1.3 times the rate. That bound is reasoned, and no run has checked it. At the real size, where counting was the limit, the estimate was 21 to 31% too low.

## What is not known

- The console's warning and `TercetLittleReserve` go by the share in use, also where that is only an upper bound. So they come early where the processors are the limit.
- A sudden load is judged by its first seconds, in which the compiler and cold caches make the estimate too low.
- Racing twins and warming caches use spare processors, and would give them back. They too make it too low.
- The trend of disks and memory is tested only on made-up levels, and each node forgets it when it restarts.
- There is still no metric for the caches' hits, only for the bytes that they miss, and none for the edges that a node holds.
