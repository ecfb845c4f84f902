# The checker held the last count against a later recount

**Found by** `ForgettingTest`, once in four runs: `REFUSED_BATCHES_NEVER_COUNT` saw 122,305 edges where 117,947 were expected. The same answer had passed `ANSWERS_ARE_EXACT`.

**Cause.** The test was wrong, and the cluster was right. The last count was compared with the recount at the newest watermark of *any* answer. Here that was one epoch later, and 4,358 edges expired in it.

**Fix.** The last count is compared with the recount at its own watermark, in both directions as before. Where no edge leaves, the two are the same. The recorded history was judged again, and holds.
