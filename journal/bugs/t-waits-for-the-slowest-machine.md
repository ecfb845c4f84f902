# T waits for the slowest machine

**Partly open.** Every epoch waited for each leader of a team, and for the lanes and gateways that feed it. So one slow machine delayed every answer, and under load batches were refused. No count is wrong.

**Found by** [the runs at the real size](../real-size.md#the-bottlenecks). `bin/suite stragglers` [shows it on one machine](../stragglers.md), where the p99 is about 1 s on calm hosts, and 17 s or more with one node of 24 seven times as slow.

**Cause.** A part had one leader at a site. A handover had first to notice the trouble, which took two spells of 3 s, and then to wake a twin. The backlog of that time was enough for refusals.

**Fix so far.** [Twins race](../racing.md). Where they do so all the time, one machine's trouble does not show. Where the processors are too few for that, as on the yardstick, its onset still delays T. A twin that only follows is [called when its leader is overdue](../steady-twins.md#calling-a-warm-twin), which hides a death. That page has the figures. If the slow machine leads a lane, the onset now [waits mostly for that lane's handover](../steady-twins.md#what-the-onset-waits-for).

**Test.** `StragglersTest.soDoHostsThatAreSlowStallAndDie` now meets the goal of 2 s. Its simulated processors are never short, so only the yardstick shows what is left.
