# Searches for rings, or pages of an export, filled the heap side by side

**Found by** two testers, on real processes, with no fault. Twenty analysts asked one node with 1 GB for rings, after dense groups had formed. And an operator read 16 pages of ages at once, with 512 MB, at a T since which 2 million edges had arrived. Both nodes ended with `OutOfMemoryError`.

**Cause.** Each search had its own limit, and nothing added them up. A page also remembered every change to a value since its T, without any limit, and each of its shards could hold a page's worth of edges that had left.

**Fix.** These reads reserve the most that they can need in the node's `HeapRoom`, which is a third of the heap, and wait until it is free. A page's entries and their changes are limited by the heap's size, and the page ends sooner rather than hold more.

The node that answers holds its room while it waits for a duty or a part, which may be on the same node. So one read of each of those three levels can always run, even beyond the third.

| Option that was not taken | Why |
|---|---|
| Charge a list once it has arrived | It is then on the heap already, and so are those of all other searches |
| Refuse at once | A backup reads 12 parts side by side, and would have to send most of its questions again |

**Cost.** A search reserves a twentieth of the heap for each duty, however few edges it finds. So with four sites or more, a node runs one search for rings at a time.

**What remains.** The sizes of an edge and of a row are estimates. Batches, unread answers to clients, calls between nodes and the epochs themselves still have limits of their own, which are not added to this one.

**Tests.** `ReadBudgetTest.largeReadsTakeTurnsAtTheHeapAndNeverWaitInACircle` and `LayerTest.anExcerptEndsSoonerRatherThanHoldAllThatHasComeAndGone`.
