# After a restart, expiry made T stale

Three nodes held 3.5 million dense edges, were restarted in turn, and then took only sparse traffic. After `tercet retention 45s --yes`, T became 30 s old, and a site had no acknowledgement for 16 s.

**Found by** a tester, in one run on real processes whose cores were shared. The simulated runtime showed a stale T after a restart too.

**Cause.** Expiry is [paced](expiry-held-t-back.md) by what an edge has cost each leader (`CountingCost`), and that was kept only in memory. After a restart a leader knew only the edges since then, or else a constant was assumed.
If the old edges cost far more than that, they left too fast. A follower that became the leader, and a replica on a new disk, knew no more.

**Fix.** The measure now outlasts restarts (`CostKeeper`). Each replica of a graph keeps it in a small file, `cost-1`, which is written again whenever a sixteenth more has been measured.
Every 5 s, and when its role changes, a replica asks the part's other replicas, and takes the measure of one that has seen more edges.
At first it asked only when its role changed. A code review showed that followers then never learnt of the measure, so it was lost with the leader's disk.
The rule for the pace is the same, and the pace is published as before, so answers are recounted in the same way. An older build ignores the file and does not answer the question, so the format stays.

**What is left.** Edges [that no replica has measured](expiry-after-a-restore.md) can still leave too fast.

**Test.** `UnpacedWorkTest.expiryLeavesTFreshAfterARestart` and `expiryLeavesTFreshAfterEveryDiskHasBeenReplacedInTurn`, `KeptCostTest` and `CountingCostTest`.
The first case was run again on real processes. With 6.4 million edges, of which 2.8 million were dense, T was at most 2.7 s old, and nothing was refused.

**Cost.** After a restart, a backlog of expired edges stays as long as it would have without one. In that run the slack was 179 s. A restart on faster machines no longer shortens it, and the measure never forgets edges that have left.
The questions go on in an idle cluster. With 8 parts they raised its traffic between sites from 144 to 193 kB/s, in one run, and that grows with the parts.
