# A replan froze T on idle machines

*This bug was in the earlier storage, which has been removed.*

**Found by** two runs at 2M records/s on 20 machines. A replan was accepted with nodes 40% full. Ingest was refused with `memory_full` 39 s later, and the old graphs
were evicted. The recount then ran at 0.05 times the clock, and T stood still for the remaining 207 s.

**Two causes.**

- A recount [gives way](recount-starves-the-answers.md) for up to 2 s before each step while T is late and "could move". That was judged by whether the old
  generation's slices were running. An evicted slice still runs, to serve its log, but will never count again. The same was true when a lost tally or an alarm had stopped T.
- The check for room compared today's sizes. Both graphs grow until the recount ends.

**Fix.** A recount gives way only while every part of the old generation has a replica with its graph loaded, *and* T has moved in the last 10 s. The second
condition needs no list of causes, so it also covers those that nobody has thought of.

`RecountBudget` forecasts growth from the last 20 s of the edge count, over a recount at 1 MB/s for each thread. That is half of the speed in
[the one large recount that was measured](../moves.md#what-came-before-generations). It is a forecast: if ingest speeds up afterwards, the old graphs are evicted, and T stands still until the recount ends.
We did not refuse replans that might never catch up, since that would rest on the same guess and could refuse the very machines that would help.

**Held by** `MemoryTest`. In simulated time, the recount that follows an eviction took 38.1 s before the fix and 1.3 s after it. Our first two versions of that test could not
tell the difference: the graph was so small that the recount had hardly any steps to wait before. The run on 20 machines has not been repeated.
