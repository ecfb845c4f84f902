# A batch with offsets was checked less than a producer's

A saved batch that was sent again was refused, once the quota was used up or other costly batches were waiting. A record after the JSON on the first line was dropped. A name with half of a surrogate pair was saved, and made every look-up of its topic fail.

**Found by** two testers, on real processes. Reading then showed that other records with the same moves got the first stamp, and were not saved.

**Cause.** The quota, the limit on costs and the tickets each had a test of their own for resends, and all three knew only producers.

**Fix.** All three ask the batch's lane one question, `BatchRouter.ResendCheck`, for either kind of batch. An offset keeps the hash of its batch's records, as a receipt does, and no longer. The first line must hold only JSON, and its texts must be Unicode. Texts that format 11 stored and that are not are left out of look-ups.

**Tests.** `OffsetsTest.aResendIsKnownAtEveryNodeAndOtherRecordsAreNone`, `anOffsetOfFormat11StandsForEveryNameThatHasNoneYet`, `IngestQuotaTest.aSavedBatchWithOffsetsGetsItsStampWithoutQuota`, and the tables of first lines in `IngestTest`.

**Cost.** The records of such a batch are hashed, as a named one's are.
