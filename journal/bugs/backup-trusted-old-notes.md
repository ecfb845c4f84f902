# At a frozen T, a backup by parts named files that were gone

A backup was deleted and taken again, with one machine late. Every command exited with 0, and `backup verify` found a file missing.

**Found by** a tester, on real processes.

**Cause.** Notes that an earlier backup had left were assumed to be of an earlier watermark, which at a frozen T they are not. The publisher took their files on trust, and a machine that came before the publisher took the old `published` on trust.

**Fix.** The publisher reads every part back, with the backups that it builds on, before it writes the manifest. It waits for a part that it cannot use, and lists it in its note, so that an owner which is still running fails instead of waiting too. A worker accepts a backup that was published before it began only after verifying it, and only if it is full when that was asked for.

**Not chosen.** A token for each backup, which all notes repeat, would spare that reading. But it would not notice a file that is lost during the backup, and commands of an earlier release would never repeat it during an upgrade.

**Test.** `RestoreTest.atAFrozenTNoWorkerTrustsTheNotesOfTheLastBackup` and `aBackupWhoseFileIsLostMeanwhileFailsAndCanBeRepeated`.

**Cost.** One machine reads the whole backup once more, on all its cores, as `backup verify` does. That time grows with the graph, and has not been measured on a large one.
