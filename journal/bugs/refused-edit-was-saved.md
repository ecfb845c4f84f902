# A verdict was refused with 429, and was saved

**Found by** a tester, on real processes. The edit's own line was the last that fitted into the analyst's quota of the audit log.

**Cause.** The numbers in the reply are recorded after the change is made, and that line could be refused too.

**Fix.** That line is written whatever the quota, since the first was within it. If the log fails just then, the reply is `in_doubt`, and says that the change is saved. A 200 without the numbers would have broken clients that read the reply.

**Test.** `AuditTest.aChangeThatUsesUpTheQuotaIsNotRefusedOnceItIsMade` and `norIsOneAfterWhichTheLogFails`.

**Cost.** A name can pass its quota by one line.
