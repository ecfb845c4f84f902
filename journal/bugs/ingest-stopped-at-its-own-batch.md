# On small machines, `tercet ingest` stopped at a batch that it had cut itself

A file of edges among 201 subscribers with 13,000 contacts each ended with `too_large`, although earlier versions had taken it.

**Found by** an attack on [another fix](small-batches-among-hubs.md), on real processes.

**Cause.** That fix lowered the limit on one costly batch for nodes with few threads. The Java client's `Producer`, which the command uses, took the refusal for final.

**Fix.** The producer sends such a batch in halves. A caller of `save`, or of the Python client, still gets the error, which says how to split the batch.

**Test.** `ProducerTest.aBatchThatIsTooCostlyIsSentInPieces`.
