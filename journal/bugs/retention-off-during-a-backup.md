# A backup lost its ages without a word if retention was turned off meanwhile

`tercet retention 0` took effect while a backup was running, before it had read the ages. The command succeeded, and the backup named the old window. In a cluster that was restored with that window, every edge stayed for a whole window after the watermark.

**Found by** a tester, on real processes.

**Cause.** While retention is off, a node says of every edge that it was seen just now. So no age seemed to be missing, and [the search for missing ages](expired-edges-got-another-window.md) never looked at the setting again.

**Fix.** At first such a backup was marked as lacking ages, and its command failed. Now [ages are read as of the watermark](expired-edges-got-another-window.md), by the setting that was in force then, so it has them.

**Test.** `RestoreTest.aBackupDatesItsEdgesWhateverTheWindowBecomesMeanwhile`.
