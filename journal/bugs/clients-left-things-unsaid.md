# The clients left things unsaid

- `ingest` named one of eight batches that it left in doubt.
- With a short patience, Java gave up at a paused node, and never tried the second URL.
- Python's `surges` dropped the node's word that a ranking was cut short.
- `status` and `changes` could show a T, and the next command a lower one.

**Found by** a tester, on real processes.

**Cause.** `Producer` kept one doubt. Each loop of retries had its own rule for giving up. Python kept only the rows of an answer, and those two commands did not use the file of the highest T.

**Fix.** Every doubt is named, and every node is tried once. The frame has `cut_short`, with a warning. `changes` reads and raises the highest T, and `status` never shows a lower one, also in Python.

At first `status` raised it too. A tester found that this ends all local answers at a site that has heard of a T which it has not counted yet. Taking that back let a question at a cut-off site show a lower T than the status before it. So `status` raises it again, but at a node without a quorum it shows, and raises it to, the T of that node's local answers.

Python also paired a dict of `called_at` with the rows by position, whatever its keys were. It is now refused unless the keys are the frame's index.

**Test.** `StatusWatermarkTest`, `SettlingTest.aProducerNamesEveryBatchThatItLeavesInDoubt` and the one after it, and `test_a_ranking_that_was_cut_short_says_so` and the one after it in `test_tercet.py`.

**Cost.** At first a call to many paused nodes took 4 s for each, whatever its patience. Java now probes all of them once one is silent, so a question or a batch finds them out in 8 s (`TercetClientTest.manyPausedNodesAreFoundOutTogether`). Python and a watch still take them one by one.
