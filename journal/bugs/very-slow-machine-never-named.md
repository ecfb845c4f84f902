# A very slow machine was not named

A machine that was 300 times slower than its neighbour kept its lane and its replicas. Both of its site's duties stopped leading to catch up, and did so at its pace. No answer was wrong, and no release had this bug.

**Found by** `HandoverTest`, after [a change to heartbeats and wake-ups](../fixed-cost.md#fewer-turns-and-fewer-messages) had shifted its timing.

**Cause.** A node is slow after two spells of 3 s in which a leader works for over half of the time. This one worked for 2,136 ms of the first. It fell so far behind that it stopped leading after 1,344 ms of the second, which therefore cleared it. A node that leads nothing is not judged.

**Fix.** In the second spell, a quarter of the time is enough. A leader that stops sooner than that still clears its node.

**Test.** `HandoverTest.aSlowMachineIsNamedAndRelievedUntilItHasRecovered`.
