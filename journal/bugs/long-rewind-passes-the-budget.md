# A long rewind takes a node past its memory budget

On the simulated runtime, a node of 1 MB that returned after an outage passed its budget by 12%. A real node that goes far past its budget can be killed by its kernel. No answer is wrong.

**Found by** `MemoryTest.aBacklogSpillsToo`, with other seeds.

**Cause.** A part that can copy nothing for 5 s [computes instead](rewind-to-late-credits.md), and its team rewinds to it. Whatever a shard undoes from before its file stays in its delta, and no rewrite can free it, because a shard's files only go forward.
The caches [give way](rewind-past-the-budget.md), but nothing limits the rewind itself.

**Still open.** Nothing was built. A team mate that refused a long rewind would leave its site unable to count, just when copying has failed. A cure must write rewound shards to temporary files.

**A smaller excess is by design.** Another seed passed the budget by 3%, with no rewind. In 30 more seeds, the only such excess was 1.7%: the deltas had passed their share, and the caches had not yet given way.
A replica checks the memory only after each epoch, so each may pass its share by one epoch's changes. On a node of 1 MB that is a few percent.

**Test.** `RewriteTest.aLongRewindStaysWithinTheBudget` is expected to fail.
