# After a failover, a ring that gained a member was not reopened

A ring of ten was judged benign, and the scanning node was restarted. Once the ring's edges were older than the scans' look-back, an eleventh number called all ten. The alert stayed closed, and no other was raised.

**Found by** a tester, on real processes.

**Cause.** The graph dates only recent edges. The stamps of a ring's earlier edges, and the pace of the network at that time, were only on the heap of the node that had scanned them.

**Fix.** A node that takes the scans over first recalls the last day's links from the stored alerts, and the pace since then from the history of the count.
The first stage of a ring that has raised no alert yet is still forgotten at a failover, and [alerts.md](../../docs/alerts.md) now says so.

**Test.** `AlertsTest.aRingThatGrowsAfterAFailoverIsReopenedThoughTheGraphNoLongerDatesItsEdges`.
