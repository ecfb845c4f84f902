# A rewind counted its way back to 1970

**Symptom.** In simulated clusters, some replicas stayed at their first epoch for ever. The first guess was a wait for memory, since the seed had drawn a tiny budget.

**Cause.** A log can only be read forward, so a rewind took 32 epochs at a time, newest first. A new cluster's history begins at epoch 0, and its first record lies 18 billion empty epochs later.
A leader that had to rewind to the very start went through all of them. The store's own tests began at epoch 1,000.

**Fix.** A rewind first reads the range forward to find the chunks that hold something, and then undoes those. `RewriteTest.aRewindTakesNoTimeForEmptyEpochs` holds it.
