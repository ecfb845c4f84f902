# A node that was paused put an erased number back on a list

A request to watch a number reached a node that was paused. The number was erased. When the node went on, it put the number on the watch-list. A note that named it came back in the same way.

**Found by** a code review, and then shown on the simulated runtime.

**Cause.** An erasure takes what has been written by then, and what is written later counts as meant. The node took the old request for a new one.

**Fix.** A node knows when it has been paused. It refuses an entry, a note or an owner with `not_ready` if the request may have waited through the pause, and any number has been erased since the pause began.
That covers the requests that were under way, and those that it takes up in the next 15 s.

A node cannot see a delay that is not its own, as in a proxy, nor a suspension that stops its monotonic clock too.
Such a request still brings the number back. It cannot be told from one that was written after the erasure, which is allowed, so that breaks no promise.

**Test.** `AlertsTest.aNodeThatWasPausedDoesNotBringBackAnErasedNumber` in `engine`.

**Cost.** For 15 s after a pause with an erasure in it, that node refuses new requests of those kinds too. The Java client and the command then try another node.
