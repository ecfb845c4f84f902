# An overload after an outage kept T stale

**Found** on [separate machines](../evidence.md), with 2M records/s offered to a cluster that counted about 1.6M of that kind. After power loss everywhere, T stayed
78 to 91 s old until the next fault, and caught up only when the load ended.

While T catches up, admission halves its rate for each 5 s over which T loses ground, and restored the rate in full after any gain. So under an overload it
held T's age level, wherever the outage had left it. In `CatchingUpTest`, an overload of 5% left T 43 s old after five minutes, and one of 20% left it two minutes old for four.
No test had combined an outage with an overload that lasted.

**A first fix that failed.** A gain counted only while T was on a schedule, which began a minute after the outage and ended three minutes later. On separate machines that was no better:
each new fault began the schedule again, and T was stale for five and a half minutes. T also went stale again after it had been fresh. Its speed depends on what was admitted as long ago as T is old,
so it ran through a thin stretch, the full rate came back, and a dense stretch followed.

**Fix.** A gain counts only if T would catch up within a minute at that speed, or if it is 2.5 s each second. The rule needs no memory of when an outage began. And a good period undoes one halving, not all of them.
Refusing costs no throughput here, since counting is busy with the backlog anyway. The price is that after an outage of minutes, producers are refused unless T moves at 3.5 times the clock.
`CatchingUpTest.shortOutagesUnderAnOverloadDoNotAddUp` found T 24 s old with the first fix.

**What it left.** On separate machines this fix limited intake as it should, but T stayed 80 to 90 s old after a power loss all the same, because of what was admitted during the outage itself ([the run](../evidence.md#combined-faults-on-separate-machines)).
Intake during an outage [has since been limited](overload-during-an-outage.md) to what is being counted. That run was not repeated.
