# A backup that began just after a hub's erasure still had the hub

A full backup had 349,999 of the erased number's 400,000 edges, and gave no note.

**Found by** a tester, on real processes.

**Cause.** The command waited for T to reach the present. A hub's edges leave in steps, long after the erasure's reply.

**Fix.** It waits for the latest `done` in the list of erasures too.

**Test.** `BackupStartTest.itWaitsForTheEndOfAnErasureThatHasBeenAcknowledged`.

**Cost.** A backup may begin later, by 100 s after the erasure of five million contacts.
