# An impatient Python client never left a paused node

With `patience_s=3` and its first node paused, every call failed. The healthy second node was never tried.

**Found by** a tester, on real processes.

**Cause.** It takes 4 s to tell that a node is paused. The patience had run out by then, and the client gave up before it moved on.

**Fix.** Each node is tried once, however late it is, as in the Java client.

**Test.** `test_every_node_is_tried_however_short_the_patience` in `clients/python/test_tercet.py`.
