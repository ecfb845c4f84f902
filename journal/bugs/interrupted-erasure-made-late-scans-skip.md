# An interrupted erasure made the scans skip a long outage

A site was cut off for longer than `history_s`, and the node that took an erasure died half-way through it. After the heal, 20 of 22 watched numbers that had passed their thresholds in the outage raised no alert. None had to do with the erased number.

**Found by** reading, and by a tester on real processes.

**Cause.** An interrupted erasure is finished once the scans have passed it, and forbids all earlier scans from then on. It took everything beyond the history as passed, which was true until [scans learned to go back further](long-outage-lost-alerts.md).

**Fix.** It now waits for the scans, unless they have been due and have not moved for two minutes.

**Not chosen.** The holds that late scans take on the logs could tell every node that they are under way. But the site that returns may see T leap before it has heard of a hold.

**Test.** `AlertsTest.alsoIfAnErasureIsInterruptedLaterInThatOutage`. Its first two forms passed without the fix, because scans pass over quiet time at once. The outage now has calls throughout.

**Cost.** If the scans keep failing, such an erasure leaves the alerts up to two minutes later.
