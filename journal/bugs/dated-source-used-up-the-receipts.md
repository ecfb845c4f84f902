# A dated Kafka source sent more batches than a site keeps receipts for

With `--time-field`, 48 partitions and calls of three minutes on average, 1,500 messages a second became 822 batches. A site can take 523 for good, so it would have refused within about an hour.

**Found by** a tester, who measured the rate on real processes and computed the refusal.

**Cause.** A batch has one date. A bundle with calls of several minutes fell apart into a batch for each minute of each partition, while the turns were paced for one batch.

**Fix.** Each minute's calls from all the slices are one bundle, with the minute in its name. The next turn waits 20 ms for each minute. In a backlog, bundles grow up to eightfold, and fewer are in flight. The same traffic now takes 49 batches a second. The refusal itself was never reached, since that takes about half an hour.

**Test.** `ClusterDestinationTest.aDatedBundleIsOneBatchForEachMinuteHoweverManySlicesItHas`.

**Cost.** A dated message may wait for up to 2 s. Pacing alone would have needed about 5 s with 48 partitions, and minutes with 1,000. A date for each record would have changed the stored format.
