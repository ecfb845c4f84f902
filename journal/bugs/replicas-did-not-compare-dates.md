# Replicas could differ in their dates, and nobody would notice

**Found by** the design itself: [dates fade](../entries.md#dates-fade), so the running checksum leaves them out. No difference has been seen on real processes.

**Fix.** Every five minutes of stamps, each replica that has its shards in memory sums the dates of the same 8,192 entries, as an answer would show them. The stretch changes each time.
A difference counts as one in the entries does: the replicas give no more answers or copies until one side has been replaced.

| Option that was not taken | Why |
|---|---|
| A running sum of the dates that were set | It would cover every computation, but not what packings, rewrites and repairs do to a date afterwards |
| A sum for each day in each file's trailer | It covers no minutes, and changes the files, the layers and the log |
| Sum the dates whenever a file is rewritten | Replicas rewrite at different epochs |

**Cost.** One short read of one shard for each part, and one more call in each round of comparisons. It takes format 10.

**What would remain.** This is a sample. A bug that misdates many edges is soon noticed, while one wrong date in a large graph is unlikely to be. A restart forgets a difference until another sample meets it.

**Test.** `DamageTest.replicasWhoseDatesDifferGiveNoAnswersUntilOneHasBeenReplaced`.
