# A look-up said 404 for a batch that its site had forgotten

A batch that was saved more than two hours ago was in the count, but its look-up said that it was not saved.

**Found by** a code review, beside [the same answer after a stop](receipts-aged-during-a-stop.md).

**Cause.** A site keeps receipts for two hours of running, and then could not tell a forgotten batch from one that it never had.

**Fix.** A receipt now has its sequence, and each lane keeps for ever every producer's highest sequence among the receipts that it has forgotten. A look-up at or below that, without a receipt, gets a 410, `history_gone`. Above it, 404 is still true.
The lane writes these marks to the receipts' log before it trims that, so the next leader has them too. They have 65,536 slots. Producers that share a slot share the higher mark, which can turn a 404 into a 410, but never the other way.

A batch that format 5 saved has no sequence in its receipt. Once it is forgotten, it is covered only by the mark of a later batch of its producer.

**Test.** `LanePromisesTest.aLookUpDoesNotDenyABatchThatItsSiteHasForgotten` and `ReceiptsTest.noForgottenBatchIsDeniedHoweverManyProducersThereWere`.

**Cost.** A named batch and its receipt each take 8 more bytes, in new versions of their records. The marks take up to 1.2 MB every ten minutes.
The marks alone [gave 410 for many unsaved batches](unsaved-batch-gets-410.md), so they now hold only what an exact list has no room for.
