# A somewhat slow node handed a graph beyond memory to a neighbour that was slower still

At the real size, 2M records a second held for under 13 minutes, and batches were then refused for a minute. No release had this bug.

**Found by** a run on separate machines, whose samples showed 16 handovers.

**Cause.** The median leader was busy for a tenth of its time. One that was busy for about 40% [counted as slow](../slow-machines.md), and gave its leads away. Its neighbour began with a cold cache, was busy all the time, and could count as slow in its turn.

**Fix.** A node whose hot replicas have more bytes on disk than it has memory must be ten times as slow as its team mates, and not twice. That is what a cold cache costs at worst.

**Cost.** Such a node sets its team's pace while it is two to ten times as slow. Under load its site then falls behind, stops counting, and copies the other site's results. That is still open. A cure would warm the neighbour's cache before the handover, and was not built.

At first status did not mark it either, because the mark was also the order to hand over. Now it reports `SLOW_BUT_WARM`, which status shows as `slow` and no election heeds. That needs format 10.
A first attempt cleared the mark whenever the node led nothing, which is just what happens while its site stops to catch up. It now lasts for two minutes, or until the node shows a normal speed.

**Test.** `HandoverTest.aSomewhatSlowMachineKeepsAGraphThatItsNeighbourWouldReadFromDisk`. `statusMarksItAllTheSame` checks the mark, which was not tried on real processes. `itsSiteCountsOnAllTheSame` shows the cost, and is expected to fail.
