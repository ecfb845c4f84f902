# One acknowledged batch ended both sites of a duty, again at every start

**Found by** a tester, on real processes, with no fault. 200 subscribers with 30,000 common contacts called one another. Seconds after the batch was acknowledged, the duty's home node and its shadow ran out of heap. The batch was in the lane, so they ended again after each start, and T never moved again.

**Cause.** `CreditSums` lets credits wait in a list, so that their cache misses overlap. The method that adds a triangle's third corners never emptied that list. It relied on the two calls that follow it, for the edge's own ends, and those skip the list when the edge closes 8,192 triangles or more. So the list held 8 bytes for every triangle of the pass. The fault came with `90ac582d`, which was work on speed.

It was first blamed on a new bound on requests, and then on the revert of a new rule for admission, since those were the latest changes. Two heap dumps showed the real cause.

**Fix.** The credits wait in an array of 512, and the one method that adds to it also empties it. Checking the list's size at the end of the faulty method would have cured this case too, but an array cannot grow, whoever calls it later.

No stored byte changes, so the fix rescues a cluster that is stuck. On real processes with heaps of 1 GB, a batch of 9,517 records ended two of three nodes of `3b9a6fe8`. The same folders were started with the fix, and showed 285,754,695 triangles, which equals a recount. Erasing all 200 members then took that to 0 with no node ending.

**Test.** `SmallHeapTest` lets such a group arrive, be erased and expire in a JVM with 96 MB, which is under four bytes for each triangle. Its three shapes have short rows, long rows and hubs. It judges the heap and no class, so it also catches the next list that grows with the triangles. 2,297 tests had passed with the bug, because none had both many triangles for each edge and a small heap.

**Cost.** There is one more comparison for each triangle. The test takes a minute.
