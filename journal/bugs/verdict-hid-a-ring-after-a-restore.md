# After an upgrade or a restore, a verdict hid the new members of its ring

An alert on 8 numbers was closed as benign, and the cluster was upgraded from format 8. The ring then gained 4 members, and the alert stayed closed.

**Found by** a tester, on real processes.

**Cause.** Edges of format 8 have no dates, and restored ones are not live. Such links count as old friendships, so the group was not one of strangers.

**Fix.** `InheritedDates` gives a scan the live dates of such links from the alert's own evidence.

A ring that had no alert yet has no evidence, so it was still missed. Backups of format 7 therefore keep which dates are live. That takes no further bit, since dates with minutes span two days, and their code has room for over five. The export of ages shows the mark only to a reader that asks for it.

**What is left.** Earlier backups and folders of format 8 do not say which calls were live, so there a ring without an alert may still be missed. A backfill leaves the very same bytes in such a backup, and must raise nothing. So nothing can mend that, and `restore` says which rings may be missed (`RestoreTest.aRestoreSaysWhichRingsItMayMiss`).

**A failed attempt.** [A patch](../../experiments/restored-dates-are-live.patch) takes every restored date that has a minute for a live one. With a backup of a cluster of format 9, the ring that spans the restore then raised its alert. But so did the same ring when its first 44 edges had come in a backfill with their times, which the promises forbid. Without the patch neither raises one. So a restore from such a backup can only choose which of the two is wrong, and we kept what the release of format 9 documented.

**Test.** `RestoreTest.aRingThatGainsMembersAfterARestoreOutgrowsItsVerdict` and `aRingThatSpansARestoreRaisesAnAlertUnlessItBeganInABackfill`.

**Cost.** While inherited alerts are recent, each dating of links reads the manifest of the alerts.
