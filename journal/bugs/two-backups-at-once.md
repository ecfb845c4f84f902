# Two backups at once both succeeded, and the result could not be restored

A nightly backup and a weekly `--full` one started together while T was frozen, and so had one watermark. Both exited with 0. In four rounds of ten the result was damaged,
or needed an older backup although the full one had said that it needed none.

**Found by** a tester, on real processes.

**Cause.** Both wrote files of the same names into one folder, and the last manifest won.

**Fix.** A lock would have to be given back after a crash, and not every store that speaks S3 has conditional writes. So no lock is needed:

- A writer's files have a random suffix, unless it has made the folder itself, which on S3 it never knows. So whichever manifest stays names whole files.
- A full backup that follows others keeps a copy of its manifest as `full.json`, which outranks an incremental manifest.
- A writer that finds another's manifest when it is about to write its own begins again from that one.
- A backup that replaces an intact one keeps its edges and their ages, so a later backup that is building on them stays good.

**Test.** `BackupTest.aFullBackupStaysWholeAndFullWhateverAnotherAtItsWatermarkIsDoing`, `aSecondReadingWithOtherAgesDoesNotBreakABackupThatIsBuildingOnTheFirst`, and `S3LocationTest`.

**Cost.** Backups have format 4, which earlier releases refuse. All earlier formats are still read. The files of the writer that lost stay in the folder until it is deleted.
