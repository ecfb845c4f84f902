# T waits for the slowest machine

**Open.** Every epoch waits for each leader of a team, and for the lanes and gateways that feed it. So one slow machine delays every answer, and under load batches are refused. No count is wrong.

**Found by** [the runs at the real size](../real-size.md#the-bottlenecks). `bin/suite stragglers` [shows it on one machine](../stragglers.md), where the p99 is about 1 s on calm hosts, and 17 s or more with one node of 24 seven times as slow.

**Cause.** A part has one leader at a site. [A handover](../slow-machines.md) must first notice the trouble, which takes two spells of 3 s, and then wake a twin. The backlog of that time is enough for refusals. Beyond memory, a node that is less than ten times as slow [keeps its work](handover-to-a-cold-neighbour.md).

**Test.** `StragglersTest.soDoHostsThatAreSlowStallAndDie` is expected to fail at the goal of 2 s. Before that it asserts that every count is exact, and that the p99 is within 15 s. `calmHostsMeetTheGoal` is its twin.
