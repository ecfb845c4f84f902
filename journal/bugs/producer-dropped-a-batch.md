# The Java client's flush succeeded although a batch was never sent

An application was short of heap for a moment, and recovered. Of the 750,000 edges that it had added, the cluster had 500,000, and `add`, `flush` and `close` all returned normally.

**Found by** a tester, on real processes.

**Cause.** The thread that sent a batch recorded a failure only for an exception. An `Error` ended it without a trace. Besides, the last failure overwrote earlier ones,
so a refusal, which means "not saved", could hide that another batch was in doubt.

**Fix.** A batch has failed unless it was acknowledged, and recording that needs no memory. A doubt outranks a refusal, and a failure is thrown only once every batch in flight has ended.
`tercet ingest` reports such a doubt also when a bad line stopped it first.

**Test.** `ProducerTest`, and `IngestCommandTest.aBadLineDoesNotHideThatAnEarlierBatchIsInDoubt`.
