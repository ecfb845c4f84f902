# A look-up cannot always tell that a batch is unsaved

A site had forgotten a producer's sequence 900000. That producer's sequence 17 was then refused, and its look-up got a 410, `history_gone`, also after the site's retirement. A look-up of an unsaved batch should get a 404. The reply is never false.

**Found by** a tester, who attacked [the fix of a false 404](forgotten-batch-is-denied.md) on real processes.

**Cause.** Of the receipts that it had forgotten, a lane kept only each producer's highest sequence (`ForgottenBatches`). It could not tell about any lower one.

**Fix.** A lane keeps the forgotten sequences exactly, as runs without a gap (`ForgottenRuns`). A producer that counts needs one run, and one more for each gap.

**That wore out** beyond 32,768 runs in a lane, which an `ingest` every minute reaches in 23 days. The producers with the most runs are then reduced to their highest sequence, as before, and new names share their slots.
No bounded memory can be exact: random sequences take several bytes each, however they are stored, and a lane runs for ever.

**Second fix.** The asker knows when it first sent the batch, and the lane knows up to which epoch it has forgotten. So such a 410 now has `unlisted_through`, as that of a restored cluster has, and for a batch that was first sent later it is a denial. Our clients already read that field, so none changed. It needs format 11.
The stamp is an hour after the last forgotten epoch, which leaves an hour to ask. The other hour covers a resend by a new process, which takes its own attempt for the first. A batch that is known by its name to be forgotten still gets the plain 410.

| Other cure | Why not |
|---|---|
| A parameter by which the asker says when it sent the batch | It gives the same answers, but every client would have to change |
| Keep every receipt on disk for good | It grows without a bound |

**Test.** `LanePromisesTest.aLookUpDeniesAnUnsavedBatchWhoseSequenceIsBelowAForgottenOne`, and `ReceiptsTest.aRecentBatchIsDeniedAfterAYearOfNewNamesAndRandomSequences`. That replaced a test which asked the bounded memory itself to be exact.

**Cost.** A new kind of record in the receipts' log (format 8), of up to 0.8 MB every ten minutes, and up to 7 MB of heap for each lane.
