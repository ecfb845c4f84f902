# A damaged shard began a false dispute

A scrub found a leader's only shard damaged, just as that leader was passing over empty epochs. The whole cluster then gave no more answers, although every count was right. No release had this bug.

**Found by** seed 1,000,006 of the simulation, at `39c76aab`.

**Cause.** A credit log [compares the epochs that it is given a second time](../sketches.md#samples). The leader told it where its new credits began by the store's position, which means nothing once a shard has been unloaded.
So the log was told that fifty epochs were empty, and it had credits for them.

**Fix.** The leader keeps its own cursor.

**Test.** That seed passes with the fix at that commit. No test of its own aims at the moment, so only the seeds with damage guard it.
