# Edges that expired during a backup got another whole window

With a window of 400 s, a backup was taken while edges were leaving. In the restored cluster, some of them stayed until 878 s after their last record. With a window of 90 days, all that expires during a backup would have stayed for 180.

**Found by** a check of ages through two backups and restores, on real processes. No edge left early in it.

**Cause.** A backup reads the edges at its watermark, and their ages afterwards. An edge that had left by then had no age, and counted as last seen at the watermark.

**Fix.** An age can also be missing because its edge was being moved, so that alone proves nothing. If any is missing, the command reads the edges again, at a later watermark.
An edge that is gone then, and was not erased, has expired. It was thus last seen at least a window before that watermark, and the backup says so. No edge can leave early by this.

That first fix left four gaps, in which the backup was stored as before, and mostly without a word. They were found by reading the code.

| What happened | What happens now |
|---|---|
| The window was changed meanwhile | The edge is dated by the windows that were in force. If one was shorter than the backup's own, the edge may have had any age, and gets none. |
| The later reading failed | It is tried once more. |
| The edge had only moved to another part | The ages are read again. |
| T was held back, and the graphs had run ahead of it | No later watermark exists, so the edge gets no age. |

**Still open.** At a frozen T, under a shorter window, or when both later readings fail, some edges get no age. A backup in which some edge has no age is no longer reported as good. It is still stored, since it has every edge, and is most wanted during an outage. But its command fails, and says to take another.
Its folder gets a file `lacks-ages`, and a restore refuses it unless `--watermark` names it. Only after that choice do those edges stay for another window.

Two ways to date edges at a frozen T were considered, and not built. Taking an edge for expired when two readings of the ages have missed it could delete a live one, since replicas that stand at different epochs can both lack an edge that is moving.
Reading the ages as of T would be exact, but needs an index of every change of an age during the outage, and those can be as many as the records.

**Test.** In `RestoreTest`, `edgesThatExpireDuringABackupDoNotGetAnotherWindow` and the tests after it, of which `aBackupAtAFrozenTDatesItsEdges` is expected to fail; `ExpiriesTest` and `BackupCommandTest`. On real processes, the old and the new command took a backup at one watermark. After a restore, 4,356 of its 9,608 edges overstayed with the old one, and none with the first fix.
Of the four gaps, only the frozen T was tried on real processes.

**Cost.** With retention on, a backup usually reads the graph three or four times instead of twice, and at worst six times. It needs about 6 more bytes an edge of scratch space.
While a site is away and edges expire, every backup's command fails, though the backup can be restored. The manifest's format is the same, and earlier releases ignore the new file.
