# A rewind left no memory for the caches, and T stood for minutes

**Found by** cutting all power on a real cluster whose nodes had `--memory-mb 48`. T then stood still for over 4 minutes.

**Cause.** The [fix before it](rewind-past-the-budget.md) took the deltas of rewound shards out of the caches' half of the budget,
with no floor. A long rewind used all of that half, so each cache shrank to five pages. The same bytes also counted against the
deltas' half, so every epoch waited for any rewrite on the node, although none could free them. A rewound shard gives its
memory back only by computing its epochs again, and that was the work which now crawled.

**Fix.** Rewound bytes come off the top, as the tallies' do, and the deltas and caches share what is left. That is never less than
a quarter of the budget, so a long rewind takes a node past its budget instead of stopping it.

**Test.** `RewriteTest.aLongRewindLeavesRoomForTheCache` counts the disk reads of 200 epochs after a rewind: 2,036 with the fix
and 14,454 without. The simulation could not see the bug, because its reads take no time. No test isolates the waits for rewrites.
