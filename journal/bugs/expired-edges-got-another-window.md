# Edges that expired during a backup got another whole window

With a window of 400 s, a backup was taken while edges were leaving. In the restored cluster, some of them stayed until 878 s after their last record. With a window of 90 days, all that expires during a backup would have stayed for 180.

**Found by** a check of ages through two backups and restores, on real processes. No edge left early in it.

**Cause.** A backup read the edges at its watermark, and their ages afterwards, as each replica had them then. An edge that had left by then had no age, and counted as last seen at the watermark.

**The first fix, which was the wrong kind.** If an age was missing, the command read the edges again at a later watermark, and dated those that had gone by the window. That needed a case for edges that had only moved, one for erased ones, one for changed windows and one for failed readings, and read the graph up to six times.
It still could not date anything at a frozen T, where no later watermark exists, nor under a shorter window, nor once retention was off. Such a backup was marked, and its command failed. So it failed during every outage, when a backup is most wanted.

**Fix.** Ages are read as of T, as rows are. The change log has the old and the new byte of every age, so a page takes the ages as they stand, and flips the bits of every change between the replica's position and T. It reads the result by the settings that were in force at T.
That table has every edge exactly once, so a backup reads it in place of the edges. The graph is read once, and the later readings, the join, the doubts and the writing of marks are gone. A page that fails is asked for again, of any replica, like any other.

In the middle of an epoch an entry can be gone while its age is not, or have an age before it is there. So the staged changes are undone first, and the ages are then read for the entries that remain, all in one turn at the lock.

| Option | Why not |
|---|---|
| Date an edge by the epoch of its departure in the log | It needs the window of that epoch, and says nothing about an erased edge, or about any edge once retention is off |
| Take the present age, and the logged one only for edges that have left | The index would hold only departures. But an age from after T may belong to a setting that has since been dropped, and none counts once retention has been off |
| Move the reading to a newer T in rounds, as without retention | Each move would list every change of an age again, and those are about 70% of all changes. One process may never catch up |

**Cost.** With retention on, the whole reading stays at one T, so it must end within a quarter of `erasure_s`, which is 6 hours by default. Before, only the subscribers had to. A frozen T has no such limit.
A part that is read more than about a minute behind its graph indexes its changes, at 18 bytes each in scratch files. That index is apart from the one for listings, which so stays as small as it was.

**Test.** In `RestoreTest`, `edgesThatExpireDuringABackupDoNotGetAnotherWindow` and the four tests after it; `BackupCommandTest`, which also restores a marked backup.

On six real processes with a window of 60 s, a site was cut off until the window of all 59,940 edges had ended. Each was listed once, with a stamp 0 to 19.5 s after its last record, where the slack is 20 s.
A second backup, with retention turned off and a node killed, had the same checksum. In the cluster that was restored from it, no count was below what the window keeps, nor above what both slacks allow. The cost under a heavy load has not been measured.
