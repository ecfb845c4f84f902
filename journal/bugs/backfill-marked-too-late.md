# A backfill raised alerts without a warning when its node stopped

A node was paused or killed while a backfill that it had taken was being saved. The old records raised an alert, whose reason did not say that they might be old.
Without a quorum, a backfill also waited 15 s for its reply.

**Found by** a tester, on real processes.

**Cause.** The node told the registry of a backfill only after the lane had acknowledged it, and outside the batch's deadline. A batch could thus be counted while nothing said that a backfill had its stamp.

**Fix.** The node announces the stamps that a batch can get before it saves it, within the batch's deadline. A scan then asks that node, and warns if it is gone or does not know the batch's outcome.

**Test.** `AlertsTest.aBackfillThatIsSavedButNeverMarkedRaisesOnlyAlertsThatSayTheyMayBeFalse` and `withoutAQuorumABackfillIsRefusedInTime`.

**Cost.** A backfill is refused if the registry does not confirm within 2 s. If its node dies, real rings of the next 20 s get the warning too.
