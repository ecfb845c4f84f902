# A refused batch kept its token's quota at one node

**Found by** a tester, on real processes. A token had 100,000 records a day. Its batch of 60,000 was refused at one node, and the resend at another got `429 quota_exceeded`, though nothing had been saved.

**Cause.** `IngestQuota.giveBack` returned the records to the node's own balance, which never went back to the registry. The same happened when the rest of a quota was too little for a batch: the node kept that rest from smaller batches elsewhere.

**Fix.** After a refusal, a node that holds over a share and a half returns all but one share. It does so before it replies, as far as the batch's time allows, since a client tries the next node at once. Only a batch that is about as large as a share leads to that write, and such a batch needed one to reserve its records anyway.
A return takes away no more than was reserved that day, so it cannot raise the quota.

**What failed.** The first version took the records back into the balance whenever the registry had no quorum. But such a write may still take effect, and they could then have been spent twice. Now they are taken back only if nothing was written.
A tester then saw that nothing returned a reservation which came too late for its batch, and that a failed return was never repeated. Both are now returned two seconds later. We first waited five, and the tester's resend at another node came sooner. One that comes while a reservation is still on its way can be refused too, but only for those seconds.

**Tests.** `IngestQuotaTest.aRefusedBatchCanBeSentToAnotherNode` and the three after it, and `TokensTest.returnedRecordsCanBeReservedAgainButNeverRaiseTheQuota`.

**Cost.** The refusal of such a batch takes two rounds of the quorum longer. A return that ends in doubt may cost its records for the rest of the day.
