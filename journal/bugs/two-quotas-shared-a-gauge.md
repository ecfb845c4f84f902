# Two quotas shared one gauge

`tercet_http_quota_ratio{of="look-ups"}` showed only the look-ups of batches, so the analysts' quota of that name could fill unseen.

**Found by** a code review.

**Cause.** Both were registered under one label, and the second registration was ignored.

**Fix.** The look-ups of batches have the label `batch look-ups`.

**Test.** `IngestTest.lookUpsOfBatchesHaveAGaugeOfTheirOwn`.

**Cost.** None.
