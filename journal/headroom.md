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

An epoch's price hardly depends on its records, so a light load makes the estimate too low. Under a fifth of the capacity it is therefore given as "at least".

## What is not known

- A sudden load is judged by its first seconds, in which the compiler and cold caches make the estimate too low.
- Racing twins and warming caches use spare processors, and would give them back. They too make it too low.
- The trend of disks and memory is tested only on made-up levels, and each node forgets it when it restarts.
- There is still no metric for the caches' hits, or for a node's reads from disk.
