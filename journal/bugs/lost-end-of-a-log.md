# Three ways in which a first-seen log was misjudged

*This bug was in the earlier storage, which has been removed.*

**Found by** reading the repair with two faults in mind. Each had a test that failed on the old code.

**A lost end was not a gap.** A log whose last file has lost its label, or its end, is simply shorter. It was refilled only from a log that reached all that the lanes had dropped.
With one replica's last file set aside, the other's cut short and the other holder retired, no log did. The recount waited for ever, although the two nodes had every edge between them.
Now the missing end is asked for like any gap, piece by piece. For the present storage, `RepairTest.theEndOfAFileIsSalvagedAlthoughNoOtherReplicaHasIt` holds this.

**One misplaced record hid the good ones after it.** The index skipped every record that was not newer than the last. So a write that the disk put in the wrong place turned 27 intact
records into a gap, in the file and also once it was set aside. Now a record is skipped only if its epoch is known already.
Held by `LogRepairTest.aRecordThatIsWrittenToTheWrongPlaceCostsOnlyTheOneThatItCovers`.

**A replica whose syncs hung counted as a copy.** `redundant` asked whether each replica had counted up to T, and the scrub read the unsynced pages from memory. Meanwhile the lanes
were trimmed on the strength of the other replica. Now each replica must also have on disk what the lanes have dropped. For the present storage, `SlowDiskTest.aReplicaThatIsOnlyInMemoryIsNotACopy` holds this.
