# The Kafka source stopped for good at a costly batch

One poll held many calls among well-connected numbers. The cluster asked for smaller batches with a 413, and the source ended. Every restart read the same messages and ended again.

**Found by** a tester, on real processes.

**Cause.** The source cut batches of a fixed size, and took a 413 as final.

**Fix.** It halves such a batch until the pieces are taken, and waits for T between them, as the refusal asks. Its partitions are paused meanwhile. It does not wait for a T that is frozen, since ingest goes on through an outage.

**Test.** `ClusterDestinationTest`.
