# Slow neighbours kept taking a lane from each other

All nodes started at once on very busy cores. The two nodes of a site fenced each other's lanes again and again, and the site acknowledged nothing for 22 s.

**Found by** a tester, on real processes. The logs were not kept. On the simulated runtime, with syncs that take up to 2 s, some lanes had no leader after a minute.

**Cause.** The second candidate begins its own takeover after 10 s, which fences a first that is merely slow. A fenced node waited only 2 to 4 s before it tried again, so if a takeover took longer than that, neither ever finished.

**Fix.** A node whose takeover was fenced also waits for as long as its own attempt took, up to 15 s, or until the lane has a leader. In those simulated runs every lane then acknowledged within 23 s, which is two such takeovers.

**A second cause.** The 10 s began as soon as a node saw that the lane had no leader, even if no takeover could start yet. After a start, the first candidate really had as little as 6 s. If its site had been out of reach for 10 s, it had none.
The 10 s now begin when the second candidate could first have started a takeover itself. Neither fix was tried on real processes that are as starved.

**A third cause.** A takeover left bookies that were silent for 1.5 s, three times over, before it grew more patient. It did so even if all of them were equally slow.

**The third fix.** The wait for a new ledger's bookies now begins when the first of them has answered, or after 3 s. A failover past a dead bookie is at most 0.1 s slower, since the others answer at once. Simply waiting longer would have slowed every such failover.
With syncs of up to 2 s, these are the seconds until every lane had acknowledged a batch, over 24 seeds:

| | Least | Median | Most |
|---|--:|--:|--:|
| Before the second fix | 19 | 24 | 27 |
| With it | 16 | 18 | 25 |
| With it, if the second candidate never starts | 16 | 18 | 21 |
| With the third fix | 10 | 11 | 12 |

**Still open.** With syncs of 1.5 to 3 s on every disk, the same runs take 20 to 49 s. With 2 to 4 s, some lane had acknowledged nothing after a minute.
Fencing, the copies of the lane's end and of its receipts, and the batch itself each wait for a sync or two, one after the other. The second candidate also fences a first that takes over 10 s, since a stuck one must be overtaken in time.
In the run that was traced, the lane then left its slow bookies three more times before every lane had acknowledged a batch.

A later check of the promises saw it once on real processes, with the first two fixes. All nodes had started on saturated cores, and takeovers took 5 to 6 s. A neighbour fenced one of them, and the lane acknowledged nothing for 15.01 s.
A takeover in progress is in no report, so a neighbour also begins its own when the first candidate is silent for a moment. Reporting it was not tried.

**Test.** `NextCandidateTest` has a slow and a stuck first candidate. In `SlowTakeoverTest`, `aSlowTakeoverEndsWithinThePromisedTime` fails without the third fix, and `alsoIfSyncsTakeUpToThreeSeconds` is expected to fail.

**Cost.** If the rival dies in the middle of its takeover, the lane waits that much longer. Just after a start or a cut, a stuck first candidate keeps the lane waiting for the whole 10 s, as it does at other times.
