# A backup that began as a site was lost stored nothing

`tercet backup` was started within 3 s of a site's loss. It waited two minutes, and failed with `watermark_behind`. Five seconds later it would have been taken at T, with a note.

**Found by** a tester, on real processes.

**Cause.** While status said that T was fresh, the command took it for granted that T would reach the moment at which it began.

**Fix.** It waits until T has, whatever the state, and [falls back to T](backup-at-a-late-t.md) as usual.

**Test.** `BackupStartTest.soDoesOneAtATThatHasOnlyJustStopped`.
