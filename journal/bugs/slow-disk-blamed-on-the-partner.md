# A slow disk was blamed on a sound machine at another site

Each sync of one node took seconds. Refusals said that the lane's partner was not taking the second copy, status said only `not sealing epochs`, and the manual said to repair the network.

**Found by** a tester, on real processes whose `fsync` was delayed.

**Cause.** The messages named the partner whoever was late. The log also suspected the partner and its link when only the writer's own bookie lagged, and left that bookie only after a second failure.

**Fix.** A lane notes which bookies have yet to store an entry that has waited for 750 ms, and remembers them for as long as a batch can wait. By the time of a refusal, the log has often moved on, so the bookies of that moment would be the wrong ones.
Refusals name those nodes, and gossip carries them to status. A bookie of the lane's own site that lags is now left out at its first failure, like a spare, and the partner is suspected only if it lags too.

On real processes, with three sites, a trickle of batches and `a-1` slow:

| Nodes at each site | Added to each sync | Refusals that named only a sound node | Status | Oldest T |
|---|--:|--:|---|--:|
| Two, before the fix | 2 s | 2 | Mostly `not sealing epochs` | 6.6 s |
| Two | 2 s | 0 | T stayed fresh | 2.6 s |
| One | 4 s | 0 of 167 | `a-1`, `slow to store its copy of lane a/0` | 34.8 s |

Each row is one run. A site of one node has no other disk, so its lanes and T went at that disk's pace. A lane tries a disk that has lagged again after 20 s.
A late partner may have a slow disk or a slow link, and the lane cannot tell which.

**A second fix.** If a site has no other bookie to turn to, and its own lags twice within 20 s, one at a third site stands in for it (`Bookies.standIn`). The records are then at two other sites, so they still survive the loss of any one.
On the simulated runtime, with syncs of up to 12 s, T was at most 6.5 s old with each of twelve seeds. In one run on real processes, with one node a site and 4 s added, it was at most 6.9 s old.

**What is left.** With only two sites within reach, there is no stand-in.

**Cost.** Meanwhile the lane sends each record over two links instead of one.

**Test.** `SlowDiskTest` in `ingest`. `theOnlyDiskOfASiteMayBeSlowAndLeaveTFresh` is for the second fix.
