# A long rewind took a node past its memory budget

On the simulated runtime, a node of 1 MB that returned after an outage passed its budget by 12%. A real node that goes far past its budget can be killed by its kernel. No answer is wrong.

**Found by** `MemoryTest.aBacklogSpillsToo`, with other seeds. Neither the bug nor the fix was seen on real processes.

**Cause.** A part that can copy nothing for 5 s [computes instead](rewind-to-late-credits.md), and its team rewinds to it. Whatever a shard undoes from before its file stayed in its delta, and no rewrite could free it, because a shard's files only go forward.
The caches [give way](rewind-past-the-budget.md), but nothing limited the rewind itself.

**Fix.** Once rewound shards and tallies take 60% of the budget, the largest rewound shard is *spilled*. It is merged with its delta into a temporary file, which is checked like any rewrite, and then reads that file.
Its own file and the log are untouched, and remain the permanent record. The temporary file loses its name at once, so no restart, copy or repair ever uses it. It goes at the first rewrite after the shard has passed its own file.
If a spill fails or is damaged, the shard is loaded again. A rewind also takes smaller steps, so that one step cannot pass the budget.

Refusing every long rewind was no cure, since it would leave a site unable to count just when copying has failed.

**Second fix.** On a disk with [no room to spare](spills-filled-the-disk.md), a rewind still stayed in memory. Now, once rewound shards and tallies have three quarters of the budget, spills may use the disk's reserve, down to 640 MB. That leaves the logs 128 MB to grow before lanes refuse batches.
If even that room is missing, the rewind stops with `DISK_FULL`, as an epoch does that has no room for a rewrite. The replica stands aside, and goes on when space is freed. It counts nothing meanwhile, where it used to count beyond its budget.

**Still open.** On the way forward, a spilled shard's delta grows again, and is spilled again. If the disk has fallen under about 640 MB free meanwhile, but not so far that the spills are given up, nothing stops the deltas.
`SpillRoomTest.theWayForwardStaysWithinTheBudgetOnADiskThatHasFilledMeanwhile` shows that, and is expected to fail.
[An attempt](../../experiments/way-forward-waits-for-room.patch) stops the way forward too with `DISK_FULL`. It passes that test and the others of its class, and was still not merged, for two reasons that were found by reading.
Only going forward frees the spills, so the replica could wait for room that it holds itself, which [once froze T](spills-filled-the-disk.md). And the check comes after each step, so every retry would still add to the deltas.
A cure would give the spills up at that point, and must not then repeat the same rewind for ever.

**A smaller excess is by design.** Another seed passed the budget by 3%, with no rewind. In 30 more seeds, the only such excess was 1.7%: the deltas had passed their share, and the caches had not yet given way.
A replica checks the memory only after each epoch, so each may pass its share by one epoch's changes. On a node of 1 MB that is a few percent.

**Test.** `RewriteTest.aLongRewindStaysWithinTheBudget` and `aSpillLeavesThePermanentRecordAlone`. `aLongRewindStaysWithinTheBudgetOnADiskWithoutRoomToSpare` shows the second fix, and `SpillRoomTest` that only a rewind which fills the memory takes the reserve. The second fix was not tried on real processes. In one trial every rewind was made to spill, and 48 seeds of the simulation passed, with 603 spills.

**Cost.** A long rewind and the way back wait for each spill, which rewrites one shard's file. A spilled shard takes twice its disk space meanwhile.
While spills leave under 1 GB free, the node drops its holds on old logs, so long exports, backups and late scans for alerts can fail just after an outage. If the logs then grow by 128 MB, batches are refused until the spills have gone.
