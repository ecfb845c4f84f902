# One producer's offsets could hold T back, or fill the disks

800 connections that asked for 40,000 offsets made T 20 s old. Ten empty batches a second that kept 20,000 long offsets moving added 6 MB a second to three nodes' disks, for two hours.

**Found by** a tester, on real processes.

**Cause.** A look-up counted as one small question, though its answer is written and read in the turn that seals epochs. Every moved offset went into the receipts' log as JSON every 2 s, and nothing counted those bytes.

**Fix.** A token has four look-ups under way at a node. A lane's leader spaces long answers out, to 100,000 offsets a second. Offsets are deflated in the log, outside the turn, and a name whose records take over 24 kB a second is refused until it has slowed down.

A log of their own, trimmed at each snapshot, would need no limit. It was not built, since every takeover, loss and purge of a lane would have had a third log to get right.

| On six nodes and six cores | Before | After |
|---|--:|--:|
| The oldest T during the look-ups | 20.7 s | 9.9 s |
| A folder's growth in 100 s of moves | 670 MB | 97 MB |

The first column is the tester's. The tester's controls had 10 to 11 s, and 89 MB.

**Tests.** `OffsetsTest.longAnswersWaitForEachOtherAndShortOnesDoNot` and `aNameWhoseOffsetsWouldFillTheDisksIsRefusedAndOthersAreNot`.

**Cost.** By estimate, a source with over 2,000 busy partitions in one lane is paused now and then, once it has used up ten minutes' allowance.
