# One producer's empty batches froze T at the next failover

An ordinary ingest token sent 60,000 empty batches with chosen sequences. After one restart, T was up to 41 s old. Each node that took the lane over stood still for 7 to 24 s, and was deposed.

**Found by** a code review, and then on real processes.

**Cause.** The table of receipts hashed a batch's name without a secret, so a producer could put all of its receipts into one bucket. A new leader then loaded them in quadratic time.

**Fix.** Each leader draws a random salt for its table. Nothing that is stored depends on it.

**Test.** `ReceiptsTest.chosenSequencesDoNotShareABucket`.
