# A backup lost its ages without a word if retention was turned off meanwhile

`tercet retention 0` took effect while a backup was running, before it had read the ages. The command succeeded, and the backup named the old window. In a cluster that was restored with that window, every edge stayed for a whole window after the watermark.

**Found by** a tester, on real processes.

**Cause.** While retention is off, a node says of every edge that it was seen just now. So no age seemed to be missing, and [the search for missing ages](expired-edges-got-another-window.md) never looked at the setting again.

**Fix.** After its last reading of ages, the command reads the setting again. If retention is off, has been off at any time since the watermark, or cannot be read, the backup is marked as lacking ages.
It is stored with every edge, its command fails, and a restore takes it only by `--watermark`. The true ages cannot be had any more, since the cluster has given them up. While retention stays off, the next backup has no window, and succeeds.

The failure's message now names all its causes. It had left out that a longer window can also leave an edge without an age.

**Test.** In `BackupCommandTest`, `soIsOneDuringWhichRetentionIsTurnedOff` and the four tests after it; `RestoreTest.aBackupThatCannotTellWhetherRetentionHasStayedOnIsRestoredOnlyByName`.

**Cost.** With retention on, a backup makes one more request. Its command also fails if retention is turned off just after the ages were read, or if the registry has no quorum for two minutes by then, though the ages are good.
