# A command that was run again left a backup's other commands waiting

In a backup by parts, one command died after it had stored its parts, and was run again at once, as the manual says. The backup was published, but that command and one that nobody had touched went on waiting, and would have failed after an hour.

**Found by** a tester, on real processes.

**Cause.** The new command asked for a later watermark, and the untouched one followed it. The command with the first part was reading the backup back meanwhile, published it at the old watermark, and ended.

**Fix.** That command looks at the notes once more before it publishes, and follows the others if they have moved. A command that still finds the backup published without it ends too. One that begins only afterwards ends if no new backup has begun within a minute. Both [exit with 3](idle-machine-printed-an-earlier-backup.md) if the backup lacks something from before their own start.

**A bug in the first fix.** It knew a late rerun by its drafts, so one without them looked like the first command of a new backup, and waited for the hour. A tester showed that on real processes, for a machine without parts and for an emptied scratch folder. Each command now notes in the place that it has begun, and that it has seen the end. One that finds its machine's last note unfinished, and a backup published since, is a rerun. A command that follows a finished one is the first of a new backup, and waits for the others.

That note [had a bug of its own](old-note-ended-the-next-backup.md).

**Test.** `RestoreTest.nobodyWaitsForEverIfAWorkerThatHasStoredItsPartsIsRunAgainAt` and `aLateRerunWithoutDraftsEndsButTheFirstCommandOfTheNextBackupWaits`.

**Cost.** A rerun during the read-back makes every machine read its subscribers and store its parts again. Each command makes two more small writes to the place.
