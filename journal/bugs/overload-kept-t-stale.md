# An overload after an outage kept T stale

**Found** on [separate machines](../evidence.md), with 2M records/s offered to a cluster that counted about 1.6M of that kind. After power loss everywhere, T stayed
78 to 91 s old until the next fault, and caught up only when the load ended.

While T catches up, admission halves its rate for each 5 s over which T loses ground, and restored the rate in full after any gain. So under an overload it
held T's age level, wherever the outage had left it. In `CatchingUpTest`, an overload of 5% left T 43 s old after five minutes, and one of 20% left it two minutes old for four.
No test had combined an outage with an overload that lasted.

**Fix.** A gain counts only while T is on schedule. The schedule is a straight line from T's worst age, a minute after the outage, to zero three minutes later.
Behind it, the rate keeps halving. That costs no throughput, since counting is busy with the backlog anyway, and a cluster that catches up in time never meets the rule.

**Not fixed.** T's speed depends on what was admitted as long ago as T is old. So T can pass quickly through a thin stretch, be fresh, and then go stale once more
in the dense stretch behind it. That was seen twice, with T up to 15.05 s and 22 s old. And each further outage starts the schedule afresh, so a repeat of that run, whose faults are two minutes apart, was no better.
