# The manual's steps did not end a dispute in a cluster older than its history

The operator emptied the wrong node's graphs and tallies, as the manual says. `end-dispute` then kept refusing, because "a replica of tallies/1-0 is loading", and every question got a 503.

**Found by** a tester, on real processes.

**Cause.** Once the other tallies have trimmed their logs, an empty one must be copied whole, and no copy is given during a dispute. It has no session while it waits, so it could not answer [the comparison](restart-hid-a-dispute.md). The tests' clusters were all too young for that.

**Fix.** A tally that has no table answers that it is empty, also between its sessions. One that is loading a table still cannot tell. An emptied graph already answered so.

**Cost.** None. What such a replica copies later is compared like any other.

**Test.** `DisagreementTest.aReplicaThatWaitsForACopyCountsAsEmpty`.
