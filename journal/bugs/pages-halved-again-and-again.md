# A sweep halved the same pages again for every row

While a hub with 12 million contacts expired, T was up to 12.4 s old, where `7af7dd32` kept it within 1.5 s. On four cores it reached 112 s, and was still ageing. Nothing was lost or wrong.

**Found by** a tester, on real processes, with the case of [an older bug](hub-expires-in-one-epoch.md).

**Cause.** We first suspected the pace of expiry, but that had not changed. Nearly every stack of the sweep was in `HalfPages.halve`.
The sweep had come to read [half pages](../beyond-memory.md), which are made at a page's first read. A copy has two bytes for each row that say where its ages end, while a full page without ages leaves those out.
A hub's contacts have one neighbour each, so halving saves nothing, and the copy was longer than a page. It was thrown away, and made again at the next read. A sweep reads a page once for each of its 270 rows.

**Fix.** A page whose copy would be longer is kept as it is. On the same four cores, T was then at most 1.9 s old.

**Test.** `HalfPagesTest.pagesThatCannotShrinkAreCopiedOnlyOnce`.

**Cost.** Such pages now take their room among the half pages, within the same budget.
