# A paused node's old erasure took later records

`tercet erase` reached a node as it paused, and ended in doubt. The operator sent it again elsewhere. The number then got five new records and a note. When the first node woke, it erased those too.

**Found by** a tester, on real processes.

**Cause.** An erasure gets its stamp when it is carried out, and the node did not know that the request was old.

**Fix.** A node that has been paused for 3 s or more refuses the erasures that it had under way, and those that it takes up in the next 5 s. The clients give up on a node only after longer than that.
If the lane has the erasure already, the node leaves the alerts to [the repair of interrupted erasures](late-erasure-took-later-notes.md), which spares what was written later.

A node cannot see a delay that is not its own, as in a proxy. A pause that begins while the erasure is being handed to its lane has [a fix of its own](erasure-delayed-on-its-way.md).
Such an erasure still takes the later records. That breaks no promise, since an erasure in doubt may be carried out, and it is then listed with the stamp up to which it took them.

**Test.** `AlertsTest.anErasureThatHasWaitedInAPausedNodeDoesNotTakeWhatCameAfterItsResend` in `engine`.

**Cost.** In those 5 s the node refuses new erasures too. The command then tries another node.
