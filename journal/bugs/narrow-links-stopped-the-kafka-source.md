# Narrow links stopped the Kafka source

A lane [refuses a batch](large-batch-on-a-narrow-uplink.md) that its link cannot carry in 3 s, and says to send smaller ones. The Kafka source sent the same batch again and again, so the topic was not read for as long as the link was narrow.

**Found by** a code review.

**Cause.** The source and the Java producer split a batch only after a 413. This refusal is a 429, since the same batch fits once the link is wide again.

**Fix.** Both now send such a batch in halves. The producer does so only if no earlier attempt may have saved it whole. The source can always do so, because it first saves an empty batch under the whole one's name.
They know the refusal by its words, which are now a constant of the API. The Python client's batches are as large as its caller says, and its error gives the size that would fit.

**Test.** `ClusterDestinationTest.soIsOneThatTheLinksAreTooNarrowFor` and `TercetClientTest.aProducerSplitsABatchThatTheLinksAreTooNarrowForUnlessItMayBeSaved`.
