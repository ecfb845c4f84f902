# A look-up cannot always tell that a batch is unsaved

A site had forgotten a producer's sequence 900000. That producer's sequence 17 was then refused, and its look-up got a 410, `history_gone`, also after the site's retirement. A look-up of an unsaved batch should get a 404. The reply is never false.

**Found by** a tester, who attacked [the fix of a false 404](forgotten-batch-is-denied.md) on real processes.

**Cause.** Of the receipts that it had forgotten, a lane kept only each producer's highest sequence (`ForgottenBatches`). It could not tell about any lower one.

**Fix.** A lane keeps the forgotten sequences exactly, as runs without a gap (`ForgottenRuns`). A producer that counts needs one run, and one more for each gap.

**Still open** beyond 32,768 runs in a lane. The producers with the most runs are then reduced to their highest sequence, as before. That matters to one whose sequences are random, and to a new one after tens of thousands of other names. What format 7 had forgotten stays reduced too.
No bounded memory can be exact: random sequences take several bytes each, however they are stored, and a lane runs for ever. It would take keeping every receipt on disk for good, or a new parameter by which the asker says when it sent the batch. Neither was built.
Meanwhile, let sequences rise, and settle such a batch by sending it again. After a retirement it must go to another site, and gets a new stamp.

**Test.** `LanePromisesTest.aLookUpDeniesAnUnsavedBatchWhoseSequenceIsBelowAForgottenOne`. `ReceiptsTest.anUnsavedBatchIsDeniedAfterManyWithRandomSequences` is expected to fail.

**Cost.** A new kind of record in the receipts' log (format 8), of up to 0.8 MB every ten minutes, and up to 7 MB of heap for each lane.
