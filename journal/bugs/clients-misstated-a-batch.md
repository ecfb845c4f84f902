# The clients called a lost batch saved, and a saved one lost

- Java's `save` ended with a `CancellationException` when its thread was interrupted. `settle` then denied the batch, which a proxy delivered seconds later.
- Python's `settle()` returned the stamp of an earlier batch, if a resend of that one had ended in doubt meanwhile.
- Python's `ingest` failed with `saved_rows` 0 after it had saved 50, if an earlier, lost batch could not be sent again.
- After `settle()` had found a batch, Python's questions did not wait for it.
- Python's `watch` stayed at a paused node for 10 s, and took a lone number for a list of its digits.

**Found by** a tester, on real processes.

**Cause.** Both clients noted a doubt only on the one path that expected it, after a reply had failed to come. Python also used that path for its own resends.

**Fix.** An attempt is in doubt from before it is sent, until a reply clears it. That covers interrupts in both languages, and a `settle` beside a thread that still waits. An interrupted change in Java ends `IN_DOUBT` too. In Python only `ingest` chooses the batch to settle, every failure in it gets the number of saved rows, and a settled batch is held like an acknowledged one.

**Test.** `SettlingTest.norIsItAfterAnInterruptedSave` and the two after it. In `test_tercet.py`, `test_a_resend_does_not_take_the_place_of_the_batch_that_is_in_doubt` and the four after it.

**Cost.** A Java program that caught `CancellationException` from `save` now gets `IN_DOUBT`, with the thread still interrupted.
