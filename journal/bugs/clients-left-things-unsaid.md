# The clients left things unsaid

- `ingest` named one of eight batches that it left in doubt.
- With a short patience, Java gave up at a paused node, and never tried the second URL.
- Python's `surges` dropped the node's word that a ranking was cut short.
- `status` and `changes` could show a T, and the next command a lower one.

**Found by** a tester, on real processes.

**Cause.** `Producer` kept one doubt. Each loop of retries had its own rule for giving up. Python kept only the rows of an answer, and those two commands did not use the file of the highest T.

**Fix.** Every doubt is named, and every node is tried once. The frame has `cut_short`, with a warning. `changes` reads and raises the highest T, and `status` never shows a lower one, also in Python.

At first `status` raised it too. A tester found that this ends all local answers at a site that has heard of a T which it has not counted yet. We took that back, so a question at a cut-off site can still show a lower T than the status before it.

**Test.** `StatusWatermarkTest`, `SettlingTest.aProducerNamesEveryBatchThatItLeavesInDoubt` and the one after it, and `test_a_ranking_that_was_cut_short_says_so` and the one after it in `test_tercet.py`.

**Cost.** A call to many paused nodes takes 4 s for each, whatever its patience.
