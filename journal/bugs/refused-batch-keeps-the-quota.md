# A refused batch keeps its token's quota at one node

**This bug is open.**

**Found by** a tester, on real processes. A token had 100,000 records a day. Its batch of 60,000 was refused at one node, and the resend at another got `429 quota_exceeded`, though nothing had been saved.

**Cause.** `IngestQuota.giveBack` returns the records to the node's own balance, which never goes back to the registry.

**What is left to try.** A node could return whatever exceeds one share. That must not cost a write to the registry for each refusal of an overload, nor return yesterday's records to today's quota.

**Test.** `IngestQuotaTest.aRefusedBatchCanBeSentToAnotherNode`, which is marked `@KnownBug`.
