# A restore said that edges would leave on time, and some left late

A cluster was upgraded to format 11, backed up and restored. The restore said that each edge leaves just when it would have. Two minutes after the window, the old cluster had none of 3,000 edges left, and the new one had 1,110. That is within the documented slack, so only the message was wrong.

**Found by** a tester, on real processes.

**Cause.** The message looked only at whether the new cluster keeps the backup's timetable. Edges that were last seen under plain or paced laps, or under another window, were never on that timetable.

**Fix.** A backup gets the mark `on-timetable` if every era that can still have edges was on it. Without the mark, the restore says that edges may be late. So it does for the backups of earlier releases, which cannot tell.
A backup that began before the finalizing gets no mark either, since its ages are plain although its manifest names a timetable. A second tester met that case.
A field in the manifest would have taken a new format of backups, which the release before cannot read.

**Cost.** One small file in each backup with retention. An earlier release takes it for the operator's own, and does not prune that backup's folder.

**Tests.** `RestoreTest.aRestoreSaysThatEdgesMayBeLateWhileSomeAreLeftFromAnotherTimetable`, and the test after it.
