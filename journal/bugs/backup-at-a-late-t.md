# A backup could lack acknowledged batches while T was within its 15 s

A backup is promised to have everything that was acknowledged before it began, if T is fresh. With T between 3 and 15 s old, it was taken at T without a word. This was not shown on real processes.

**Found by** a tester, by reading the code.

**Cause.** The command waited for T only if status said `fresh`, and status stops saying so at 3 s.

**Fix.** The command waits for T for as long as it is at most 15 s old. If it gets older, the backup is taken at T, and a note says what it may lack.

**Test.** `BackupStartTest`.

**Cost.** A backup can begin up to 15 s later.
