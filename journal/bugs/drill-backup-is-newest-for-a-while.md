# A restore took a drill's backup for the newest

A cluster was restored from the newest backup for a drill, and backed up to the same place before the real cluster did. A restore without `--watermark` then took the drill's graph, and only printed a note.

**Found by** a code review.

**Cause.** Until the real cluster stores another backup, the place looks just as it would if the drill were the successor of a lost cluster. The restore guessed that it was.

**Fix.** A restore no longer guesses. It takes the newest backup unasked only if that is of the oldest cluster in the place. Otherwise it refuses, and gives the `--watermark` of each cluster's newest.
Refusing the drill's backup instead would also have failed a successor's scheduled backups, [which must go on](drill-backup-passed-for-the-newest.md).

**Test.** `BackupTest.aDrillsFirstBackupIsNotTakenForTheNewest` and `aSuccessorIsRestoredUnaskedOnceItsPredecessorsBackupsAreGone`.

**Cost.** Restoring a successor needs `--watermark` for as long as its predecessor's backups are in the same place.
