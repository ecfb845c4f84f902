# A disk that hung held replies up for as long as it did

One node's disk took no write for 35 s, while T stayed fresh. A batch that was saved and counted got its reply after 25 s, and an answer about surges arrived 25 s stale.

**Found by** a tester, on real processes.

**Cause.** Each request wrote its own line of the audit log, under one lock and with no deadline.

**Fix.** One thread writes all lines. A look-up or a change waits 5 s for its line, and is then refused with `not_ready`. A batch waits 0.3 s, and its line is written when the disk is back.

**A bug in the first fix.** A test failed once because a line was written after its server had closed. A node that stopped could have lost such a line. Closing now waits for the writer, which `AuditWriterTest` shows.

**Test.** `AuditTest.aDiskThatHangsRefusesLookUpsAndHoldsNoBatch`.
