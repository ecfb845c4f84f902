# On a crowded heap, one token could hold all the room for batches or answers

Every other token was then refused with `buffers_full`, though one token is meant to get at most half.

**Found by** reading the code of [the heap's budget](../bounded-heap.md#one-budget). Neither the bug nor the fix was seen on real processes.

**Cause.** A token's half was half of a fixed quota. When counting has used up the shared heap, batches and answers have only what is kept for them, and that is just half of their quotas.

**Fix.** A token gets half of what the use could hold at that moment. What is kept for answers is now at least 32 MB, like that for batches, so the half is never under 16 MB, and the largest batch fits in it.
A token that took more while there was room keeps it until its requests end, and gets no more meanwhile.

**Cost.** On a crowded heap, a lone producer gets half as much room as before. An answer is charged at most a token's half, so the very largest then count for less than they take, as they always did on small heaps.

**Test.** `QuotaTest`.
