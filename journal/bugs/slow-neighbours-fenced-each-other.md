# Slow neighbours kept taking a lane from each other

All nodes started at once on very busy cores. The two nodes of a site fenced each other's lanes again and again, and the site acknowledged nothing for 22 s.

**Found by** a tester, on real processes. The logs were not kept. On the simulated runtime, with syncs that take up to 2 s, some lanes had no leader after a minute.

**Cause.** The second candidate begins its own takeover after 10 s, which fences a first that is merely slow. A fenced node waited only 2 to 4 s before it tried again, so if a takeover took longer than that, neither ever finished.

**Fix.** A node whose takeover was fenced also waits for as long as its own attempt took, up to 15 s, or until the lane has a leader. In those simulated runs every lane then acknowledged within 23 s, which is two such takeovers.

**A second cause.** The 10 s began as soon as a node saw that the lane had no leader, even if no takeover could start yet. After a start, the first candidate really had as little as 6 s. If its site had been out of reach for 10 s, it had none.
The 10 s now begin when the second candidate could first have started a takeover itself. Neither fix was tried on real processes that are as starved.

**Still open.** With syncs of up to 2 s, the lanes still miss the promised 15 s. These are the seconds until every lane had acknowledged a batch, over 24 seeds:

| | Least | Median | Most |
|---|--:|--:|--:|
| Before the second fix | 19 | 24 | 27 |
| With it | 16 | 18 | 25 |
| If the second candidate never starts | 16 | 18 | 21 |

So most of what is left is not the rival's doing. A takeover leaves bookies that are silent for 1.5 s, three times over, before it grows more patient, and the lane then has to read its receipts. More patience would slow down every failover past a dead bookie.

The second candidate still fences a first that takes over 10 s, or 8 s if that node has started later. A first that keeps changing its bookies looks just like one that is stuck, and a stuck one must be overtaken in time to keep the promise.
With syncs of up to 3 s, most runs took over 40 s, and about 30 s without a second candidate.

A later check of the promises saw it once on real processes, with both fixes. All nodes had started on saturated cores, and takeovers took 5 to 6 s. A neighbour fenced one of them, and the lane acknowledged nothing for 15.01 s.
A takeover in progress is in no report, so a neighbour also begins its own when the first candidate is silent for a moment. Reporting it was not tried.

**Test.** `NextCandidateTest` has a slow and a stuck first candidate. In `SlowTakeoverTest`, `aSlowTakeoverEndsWithinThePromisedTime` is expected to fail.

**Cost.** If the rival dies in the middle of its takeover, the lane waits that much longer. Just after a start or a cut, a stuck first candidate keeps the lane waiting for the whole 10 s, as it does at other times.
