# A local question ignored its timeout

At a node whose syncs took 4 s, a question with `consistency=local` had no reply in 20 s, whatever its `timeout_ms`.

**Found by** a test of slow disks on real processes.

**Cause.** A local answer's T goes to disk before it is shown, so that it cannot go back after a restart. The question did that write itself, after waiting for any other question's, and neither wait had a deadline.

**Fix.** `LocalProgress` writes in a task of its own, and questions wait for it until their timeout. They then get `503 not_ready`, which names the disk, and clients turn to another node.
A question waits at least a second, so that `timeout_ms=0` still gets an answer from a sound disk.

Answering at the last T that did reach the disk would have avoided the error. We did not, because that T can be older than a default answer which the same node has given since.

**Later** the file [proved to be needless](../service-look-ups.md), and went with its wait.

**Test.** `AnswererTest.aLocalQuestionDoesNotWaitForTheDisk`.
