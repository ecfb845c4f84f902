# A check from before a restart counted as a good copy

A node with over 3.8 GB of graphs kept the time of its last check on disk, and called its replicas verified as soon as it had started. Files that had been damaged while it was down then counted: status said `redundant`, and a move could drop a good replica.

**Found by** reading. It was [a deliberate trade](../layers.md), which had narrowed promise 77.

**Fix.** The record is gone, and every node reads its graphs back after a start, as small ones always did. A file `checked` that is left over is ignored.

**Cost.** `status --wait` takes about 8 s for each GB of a restarted node, and a rolling restart waits that long for each. Answers and ingest do not wait.
Letting status trust the old check while moves did not was rejected, since operators stop the next node on the word of status.

**Test.** `ScrubTest.aRestartDoesNotHideDamage`, and `norDoesItOnANodeThatTakesLongToReadBack`, in which a low rate of reading stands in for a large graph.
