# After a restore, a reader of events skipped alerts

A reader was at position 6, and alerts 4 and 5 had been raised at positions 7 and 8. The restored cluster had both alerts, and gave that reader no event.

**Found by** a tester, on real processes.

**Cause.** A backup held no events, so a restored alert counted as raised at the position of its id. That is lower than its true position after any verdict or growth. Verdicts that had not been sent were dropped too.

**Fix.** A backup holds each alert's events with their positions. Alerts that change while they are copied are read again, so that they agree with those events. The alerts of an older backup are raised anew at positions beyond all of its cluster's. `alerts --to-kafka` resumes after the last event that it has inherited.

**Not chosen.** New positions for every restored alert need nothing in the backup, but would repeat up to 128,000 alerts to readers that were not behind.

**Test.** `RestoreTest.aReaderOfEventsThatWasBehindMissesNoneAfterARestore`, `AlertCopyTest` and `AlertTopicTest.itResumesAfterAVerdictOnlyIfItHasInheritedThatOne`.

**Cost.** A backup also reads the events. Earlier releases ignore the new field.
