# Nothing bounded the heap that a question about rings took

The limits allowed 12 million edges among a search's 6,000 suspects, each held as an object at two nodes. No node with a sound heap was seen to die of it, because the question met its deadline first on the cores that were tried.

**Found by** a code review.

**Cause.** A duty read all rows of the suspects at once, and listed every edge among them.

**Fix.** It reads a few rows at a time, and refuses with `too_costly` beyond one edge or change for every 2 kB of its heap, which is 260,000 at 512 MB.

**Test.** `GraphReadsTest.tooManyEdgesForTheHeapAreRefused`.

**Cost.** A small heap refuses some searches that it used to finish. The bound is for one search, and not for all that run at once.
