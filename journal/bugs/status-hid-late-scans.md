# Status did not say that the search for rings was behind

The scans were up to 390 s behind T on crowded cores, while status said `fresh`. An analyst would take a quiet inbox for a current one.

**Found by** a tester, in the console.

**Cause.** Only a counter and the feed of alerts showed how far the scans had got.

**Fix.** Status has `scanned_through`, and `tercet status` says when that is over a minute before T. It is the position that the node last read, so status still needs no quorum. The state and the exit code stay as they were, since no count is late.

The same tester read that an earlier date removed the sentence "A member is on the watch-list", which is all that explains some alerts. A retold alert now keeps it.

**Tests.** `AlertsTest.everyNodesStatusSaysWhenTheSearchForRingsIsBehind` and `RetellingTest`.

**Cost.** Each node that is no site's leader reads one more small document every 10 s.
