# Python waited 30 s for a node that paused during a call

`alerts()`, `status()` and the other calls outside ingest and counts left a paused node after 30 s, and not after 5.

**Found by** a tester, on real processes.

**Cause.** They probed the node before the request, but not while they waited for the reply.

**Fix.** Every request now waits in `_while_live`.

**Test.** `test_any_call_leaves_a_node_that_pauses_during_it`.

**Cost.** Each such call starts a thread.
