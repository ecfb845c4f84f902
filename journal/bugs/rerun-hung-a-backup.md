# A command that was run again left a backup's other commands waiting

In a backup by parts, one command died after it had stored its parts, and was run again at once, as the manual says. The backup was published, but that command and one that nobody had touched went on waiting, and would have failed after an hour.

**Found by** a tester, on real processes.

**Cause.** The new command asked for a later watermark, and the untouched one followed it. The command with the first part was reading the backup back meanwhile, published it at the old watermark, and ended.

**Fix.** That command looks at the notes once more before it publishes, and follows the others if they have moved. A command that still finds the backup published without it ends too. One that begins only afterwards knows from its drafts that it took part, and ends if no new backup has begun within a minute. Both [exit with 3](idle-machine-printed-an-earlier-backup.md) if the backup lacks something from before their own start.

**Still open.** A late rerun without drafts looks like the first command of a new backup, and waits for the hour. A tester showed that on real processes, for a machine without parts and for an emptied scratch folder. No test shows it yet.

**Test.** `RestoreTest.nobodyWaitsForEverIfAWorkerThatHasStoredItsPartsIsRunAgainAt`.

**Cost.** A rerun during the read-back makes every machine read its subscribers and store its parts again.
