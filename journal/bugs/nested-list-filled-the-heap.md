# A list of nested arrays ended a node

Four bodies for `POST /v1/lists/watch` ended a node with a heap of 512 MB. Each was within the limit of 3 MB, and its entries were empty arrays, nested fifty deep.

**Found by** a tester, on real processes.

**Cause.** The endpoint built the whole tree of JSON before it counted the entries. Such a tree is about fifty times its text, and no budget covered it. Each route chose its own limits, and about half of them had no quota.

**Fix.** [Every route has a quota and a bound on its parsed body](../who-reserves.md#routes). The brackets, names and values are counted before a tree is built, and the heap for them is reserved.

**The same mistake came back within the hour.** A new route read a list's file under that reservation, which knew only JSON. A tester ended a node with one line of 500,000 fields, and kept four cores busy with a line of digits that a pattern took quadratic time over. A row of such a file now has at most about 20,000 characters, the pattern is linear, and a file reserves room for its entries in place of tokens. So a reservation is only as good as the bound on the parser behind it.

**Tests.** `NumberFileTest.aRowOfAnyLengthIsRefusedWithItsLine`, `RouteLimitsTest` and `LeastHeapTest`.

**Cost.** A body of JSON is scanned twice. On the least heap, a token sends one list of 3 MB at a time, and gets `429 buffers_full` for a second.
