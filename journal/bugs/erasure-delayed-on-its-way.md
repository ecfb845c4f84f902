# An erasure could be stamped long after it had ended in doubt

A node was paused while it handed an erasure to its lane. The operator sent the erasure again elsewhere. When the node woke, the first one was stamped too, and so took the records that had come since.

**Found by** a code review of [an earlier fix](abandoned-erasure-took-later-records.md), and shown on the simulated runtime. It was not seen on real processes.

**Cause.** The lane's leader began to count an erasure's remaining time only when the message arrived, however long that had waited in the sender's buffers. And a pause just after the check for pauses came before the 5 s began.

**Fix.** The message says when it was sent, by the agreed clock, and the leader takes an erasure's time on the way from its 5 s. The sender checks for a pause once more after those have begun.

**Test.** `LateErasureTest`.

**Cost.** A message between nodes has one more field (format 8). While a node's time is over 4 s behind that of its lane's leader, it cannot erase, and the command tries another node.
