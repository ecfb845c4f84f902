# A small node passed its memory budget after a start

**Found by** `MemoryTest`, once a node had [four replicas](death-at-a-lone-shadow.md) instead of three. It saw 1.19 times the budget after a power loss, and 1.05 after a restart with less memory.

**Cause.** After a power loss a team rewinds to the credits that were on disk. Up to 256 KB of them could stay in memory for 30 s, however small the node was, and the rewind did not fit.
In the other case, each replica passed the deltas' share by the one epoch that it may, and the caches kept their whole share meanwhile.

**Fix.** Credits that take over a 256th of the node's budget go to disk within 3 s. The caches give way to deltas that have passed their share.

**Test.** `MemoryTest.aGraphThatOutgrowsMemorySpills` and `aNodeStartsOnFilesAndLogsThatWereWrittenWithMoreMemory`.

**Cost.** A node with a budget under 64 MB writes its credits to disk more often.
