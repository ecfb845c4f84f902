# A look-up cannot tell that a batch is unsaved if a higher sequence has been forgotten

A site had forgotten a producer's sequence 900000. That producer's sequence 17 was then refused, and its look-up got a 410, `history_gone`, also after the site's retirement. A look-up of an unsaved batch should get a 404.

It takes two hours of running, and a producer whose sequences do not rise. By reading, a new producer can meet it too, after tens of thousands of other names. The reply is never false.

**Found by** a tester, who attacked [the fix of a false 404](forgotten-batch-is-denied.md) on real processes.

**Cause.** Of the receipts that it has forgotten, a lane keeps only each producer's highest sequence (`ForgottenBatches`). It cannot tell about any lower one.

**Still open.** No fix has been tried. Keeping every sequence would take room without bound. The asker could say when it sent the batch, and get a 404 if nothing so new has been forgotten, but that needs a new parameter.
Meanwhile, let sequences rise, and settle such a batch by sending it again. After a retirement it must go to another site, and gets a new stamp.

**Test.** `LanePromisesTest.aLookUpDeniesAnUnsavedBatchWhoseSequenceIsBelowAForgottenOne`, which is expected to fail.
