# A cluster that was restored without a site denied that site's batches

A backup of three sites was restored onto two. The look-up of a batch that the third had saved got a 404, which means "not saved", although its edges were in the count.

**Found by** a tester, on real processes.

**Cause.** The look-up failed for the unknown site before it consulted the backup's list of batches.

**Fix.** For a site that the cluster lacks, the node that is asked consults that list itself, and says 410 if the batch may be in it.

**Cost.** After the restore of a backup with an incomplete list, a misspelt site gets a 410 too.

**Test.** `RestoreTest.aClusterThatIsRestoredWithoutASiteDoesNotDenyItsBatches`.
