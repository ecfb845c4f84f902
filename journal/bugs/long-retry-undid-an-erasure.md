# A batch that was retried for hours undid an erasure

A site saved a batch, but a proxy lost the reply and then failed. One of the batch's numbers was erased. When the proxy worked again, the site had forgotten the receipt, so the next retry got a new stamp and brought the number back.

**Found by** a tester, by reading the code. It was then shown on real processes for the Kafka source, `ingest` and Python, with the nodes' clocks set ahead to make the receipts expire.

**Cause.** A resend is harmless only while its site keeps the receipt, but a client retried for as long as its patience lasted. Java's `HeldBatches` also sent a batch of any age again after `not_ready`, [as Python once did](python-resent-a-forgotten-batch.md).

**Fix.** Once a named batch has been tried for half an hour, both libraries look it up before each attempt. They send it only if the site can tell whether it has the batch, and end with `in_doubt` if it may have forgotten. The half hour goes by the cluster's time as well as by the machine's, which stands still in its sleep. The Kafka source then stops, and its next start [leaves the erased numbers out](replay-that-was-read-differently-undid-an-erasure.md). `HeldBatches` sends a batch that is over an hour old only if the site denies it.

Ending every retry after an hour would have been simpler. But receipts outlast an outage, so that would have failed producers that can safely go on.

**Tests.** `SettlingTest.aBatchIsNotSentAgainOnceItsSiteMayHaveForgottenIt`, `HeldBatchesTest.butNotOfABatchThatItMayHaveForgotten` and `test_nor_is_one_that_has_been_in_doubt_for_hours_unless_its_site_denies_it`.

**Cost.** After half an hour each attempt takes a look-up, and so it waits while its lane has lost receipts and cannot answer one.
