# A rewind took a node past its memory budget

**Found by** `MemoryTest.aGraphThatOutgrowsMemorySpills`, which cuts all power and saw a node at 1.25 times its budget afterwards.

**Cause.** Credits that were only in memory are computed again, so the shards rewind to the last archived epoch. Where a shard's
file is newer than that, the undone entries pile up in its delta, and no rewrite can free them. The page caches meanwhile kept
their full half of the budget.

**Fix.** The caches give way to such deltas. That is enough while the rewind fits in the budget at all. One that spans a long
outage of a site may not, and so [spills to disk](long-rewind-passes-the-budget.md). This fix also [starved the caches](rewind-starved-the-caches.md).

**Later,** `MemoryTest` found a node 3.6% over its budget, where 3% is allowed. A rewind shrank only its own replica's cache, and the node's other replicas
followed at their next upkeep. A rewind now wakes them all.
