# An edit that had waited in a paused node undid a later verdict

An analyst marked an alert as benign, and took a number off the watch-list, at a node that was paused. Both were sent again elsewhere. Later the alert was marked as fraud, and the number was put back. When the node went on, it carried out the old requests, and so undid both.

**Found by** a tester, on real processes.

**Cause.** A node that had been paused [looked only for erasures](paused-node-listed-an-erased-number.md) that it might undo, and not for other analysts' work.

**Fix.** The rule for [late erasures](abandoned-erasure-took-later-records.md) now holds for verdicts, owners and both kinds of change to a list. They are refused with `not_ready` if they may have waited through a pause of 3 s, after which our clients go to another node.
The check is made each time that the change is worked out, and the change is written only if nothing else has changed since. A note on its own is still taken, since it replaces nothing.

A node cannot see a delay that is not its own, as in a proxy. Send `if_state` and `if_owner` to be safe from that.

**Test.** `AlertsTest.changesThatHaveWaitedInAPausedNodeDoNotUndoLaterOnes`, in `engine`.

**Cost.** For 5 s after such a pause, that node refuses new requests of those kinds too.
