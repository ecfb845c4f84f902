# A restored cluster denies a batch that it counts

A named batch is in a backup, and the restored cluster counts its triangle. Its look-up there is a final 404. A producer that believes it sends the batch again, which changes no count, but gives it a new stamp, and so can undo an erasure.

**Found by** a tester, on real processes.

**Cause.** A backup holds no receipts, and a restored lane begins with nothing marked as forgotten.

**Still open.** No fix has been built. These were weighed by reading the clients.

| Option | What speaks against it |
|---|---|
| Answer 410 for every unknown batch, for good or for two hours | Clients do not send a forgotten batch again. They would drop the batches that came after the backup, which they now save. |
| Keep each producer's highest sequence in the backup | The same, for a batch that was overtaken at the watermark. |
| Give the 404 the stamp from which it holds | Released clients would still take it as final. |
| Keep each lane's exact `ForgottenRuns`, with the receipts through the watermark added, and answer 410 for just those | This looks right. It needs a way to read up to two million receipts without holding up a lane, a new file in the backup, and a lasting place in the new cluster. Older backups would stay as they are. |

**Test.** `RestoreTest.aRestoredClusterDoesNotDenyABatchOfItsBackup` is expected to fail.
