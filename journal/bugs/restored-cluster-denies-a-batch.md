# A restored cluster denies a batch that it counts

A named batch is in a backup, and the restored cluster counts its triangle. Its look-up there is a final 404. A producer that believes it sends the batch again, which changes no count, but gives it a new stamp, and so can undo an erasure.

**Found by** a tester, on real processes.

**Cause.** A backup holds no receipts, and a restored lane begins with nothing marked as forgotten.

**Fix.** A backup asks each lane for its batches through the watermark, as runs of sequences, together with those that it has forgotten. The lane goes through its receipts a slice at a time, off its turn. The node that founds the restored cluster puts these lists into the registry before the cluster's record, so no look-up can come before them, and no lost disk takes them along. A look-up that finds no receipt gets a 410 if a list has the batch, and otherwise the 404 that makes clients send it again.

Each list keeps the number of lanes under which it was made. Merging them into the new lanes' own lists would have been less code, but a run stands for every so many sequences, so with another number of lanes it would cover batches that were never saved. A restored cluster's backups carry the inherited lists on.

**Not chosen.**

| Option | What speaks against it |
|---|---|
| Answer 410 for every unknown batch, for good or for two hours | Clients do not send a forgotten batch again. They would drop the batches that came after the backup, which they now save. |
| Keep each producer's highest sequence in the backup | The same, for a batch that was overtaken at the watermark. |
| Give the 404 the stamp from which it holds | Released clients would still take it as final. |

**Backups without a list.** A backup that was taken before format 10 was finalized has no list, and nothing can make one afterwards. If a lane cannot answer, the backup names it, and goes on without its list. That is not so for a lost site, whose lanes its partner leads.

With such a backup, the cluster cannot tell a batch from before the watermark from one that came after it, so it must give both the same answer. At first we kept the 404, because it errs on the side that loses nothing.

| Answer to both | The batch that is in the backup | The batch that is not |
|---|---|---|
| 404 | Is denied, and sent again, which changes no count | Is sent again |
| 410 | Gets the right answer | The Kafka source takes an acknowledged batch for forgotten and passes over it, and the Java client gives up a batch that it holds. Its edges are lost |
| 503 | The Kafka source's look-up never succeeds | The same |

But the asker can tell them apart, since it knows when it sent the batch. So such a cluster now says 410 with the field `unlisted_through`, its restored watermark, and our clients take that for a denial of any later batch. The first plan was a parameter by which the look-up names its stamp. Nodes refuse unknown parameters, so a new client would then have failed at every older node.

The gap is itself a piece of the list (`Piece.UNLISTED`), so later backups hand it on, and a lane that cannot answer adds one too. Released backups of format 7 did not note such a lane, and a cluster that an earlier release has restored does not know its backup's format. Those still say 404.

**Test.** `RestoreTest.aRestoredClusterDoesNotDenyABatchOfItsBackup`, `itDeniesJustTheOthersAlsoWithOtherLanesAndAfterASecondRestore`, `theBatchesOfALostSiteAreListedToo`, `itKnowsIfItsBackupListedNoBatchesAlsoAfterASecondRestore` and `BatchRunsTest`.

**Cost.** Backups of a cluster of format 10 have format 7, which earlier releases refuse. A backup makes one more request for each lane. Each run takes 32 bytes in the backup and in the restored registry, for good. A lane has a few runs for each producer, and about 200,000 at most.
