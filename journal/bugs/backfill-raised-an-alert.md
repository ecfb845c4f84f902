# A backfill raised an alert for a watched number

**Found by** a tester, on real processes. The number called twelve people, and month-old records among those were then loaded as a backfill.

**Cause.** A triangle counted as live by its edge with the latest date, but as new by its edge with the latest stamp.

**Fix.** A triangle is new only if the edge that arrived last is a live call. It still counts towards the threshold when a live call closes another within the hour.

**Test.** `AlertsTest.aBackfillThatClosesAWatchedNumbersTrianglesRaisesNothing`.

**Cost.** None.
