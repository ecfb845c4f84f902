# Rings that formed just before a backup were never reported after a restore

The restored cluster had every edge of nine rings, and no alert for them.

**Found by** a tester, on real processes.

**Cause.** The alerts were copied as soon as the graph had been read, while the scans trail T by some seconds. Restored edges raise nothing.

**Fix.** The feed of alerts says how far the scans have got, and the backup waits until they have passed its watermark. At first they never reached a frozen T, so there the rings of the last seconds still had no alert. Now T itself is scanned once it has stood still for 15 s.

**Test.** `BackupCommandTest.theAlertsAreCopiedOnlyOnceTheScansHavePassedTheWatermark` and `AlertsTest.aRingOfTheLastMomentBeforeAFrozenTRaisesItsAlert`.

**Cost.** The backup of a small graph takes up to eight seconds longer, or as long as the scans are behind.
