# A somewhat slow node handed a graph beyond memory to a neighbour that was slower still

At the real size, 2M records a second held for under 13 minutes, and batches were then refused for a minute. No release had this bug.

**Found by** a run on separate machines, whose samples showed 16 handovers.

**Cause.** The median leader was busy for a tenth of its time. One that was busy for about 40% [counted as slow](../slow-machines.md), and gave its leads away. Its neighbour began with a cold cache, was busy all the time, and could count as slow in its turn.

**First fix.** A node whose hot replicas have more bytes on disk than it has memory must be ten times as slow as its team mates, and not twice. That is what a cold cache costs at worst.

Such a node then set its team's pace while it was two to ten times as slow. Under load its site fell behind, stopped counting, and copied the other site's results.

**Fix.** The neighbour now [races](../racing.md) the slow node, which goes on computing until it has lost three times in a row. So the neighbour's cache is warm by then, and no factor has to be guessed.

**Test.** `HandoverTest.aSomewhatSlowMachineIsRelievedOnceItsNeighbourHasProvedFaster`.
