# A change of plan on a small graph goes more slowly than it need

**Open.** Only time is lost. T stays fresh, the cluster stays redundant, and the change ends by itself.

**Found by** the simulation, with seed 4000079. A second change of plan interrupted a first, at five sites with a cramped tuning. It needed a drop, five copies and another drop, one after another.
The simulation allows 120 s for all moves to end. We let the seed run on: the change ended after 132.5 s, and the audit and all other judges passed.

**Cause.** Each copy or drop [begins no faster than the leaders have been seen to count](least-pace-of-a-copy-on-slow-machines.md), which is the time of an epoch divided by its entries.
That takes all of an epoch's time to grow with its entries. Here the epochs are small, and computing takes no simulated time, so the figure is made of waits for messages and disks.
It put a sweep of under 1 MB at up to 23 s, where the full pace takes 5 s. The pace grows within a sweep, but the next sweep begins at the estimate again.

| Pace from the heal on | The change ends after |
|---|--:|
| As shipped | 132.5 s |
| Without the estimate | 73.9 s, with no pause for a late T |

**Why it is open.** The estimate is what keeps T fresh on slow machines, so the second row is no fix. A sweep might begin at the pace that the last one has proved, or the estimate might leave out an epoch's fixed time.
Neither has been tried. The judge keeps its 120 s, since the second row shows that they can be met.

**Test.** There is none that fails. The seed ran apart as a known bug until the redesigns of format 11 changed its timing. It now ends within the 120 s, and is among the default seeds again.
Nobody has changed the estimate, so the cause is taken to remain, and another seed may show it.
