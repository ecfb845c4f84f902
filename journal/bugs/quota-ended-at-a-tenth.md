# The quota of look-ups ended at a tenth of its documented size

The documents promised about five million numbers a day for each name at each node. An analyst who asked for one number at a time was shut out after 440,000.

**Found by** a trial as a new user, on real processes.

**Cause.** The quota was the size of the name's audit file, 64 MB. A number in a bulk look-up adds 11 to 13 bytes to it, but a single look-up adds a whole line of 153.

**Options.** Correcting the document would have left a program that was sized by it shut out within minutes. Adding later numbers to the last line would break those who ship the log by following the file.
Short lines without their time and token would break those who read each line by itself. Compressing old files would hide the heaviest users from the documented `grep`.

**Fix.** `AuditQuota` charges a line only for what it is about, and at least 13 bytes. It reads the file once to find what has been charged, and only when the file has passed 64 MB, so a restart forgets nothing.
Single look-ups can now fill about 800 MB a day. So a file passes 64 MB only while a fifth of the disk is free, which keeps the old protection for a disk that needs it.

**Tests.** `AuditTest.singleLookUpsGetAsManyNumbersAsBulkOnesAlsoAcrossARestart` and `onANearlyFullDiskAFileGrowsNoLargerThanTheQuota`.
