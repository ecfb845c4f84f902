# A full alert swallowed a watched number

A watched number closed 15 triangles with members of an open alert that had 100 members. It was in no alert, and no event was sent.

**Found by** a tester, on real processes.

**Cause.** Most members of its ring were in that alert, so the alert took the ring in, and left out the one member for whom it had no room.

**Fix.** An alert does not take in a ring with a new watched member unless all members fit. The ring then raises an alert of its own, as it already did beside a closed alert.

**Test.** `AlertsTest.aFullAlertDoesNotSwallowAWatchedNumber`.

**Cost.** One ring may then have two alerts.
