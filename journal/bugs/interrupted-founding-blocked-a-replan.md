# An interrupted `tercet found` made every replan fail

An operator ran the command on a new machine by mistake, and interrupted it within a second. Nothing was founded, but `replan` said that the nodes were founding until they were restarted.

**Found by** a tester, on real processes.

**Cause.** A node that had begun to say that it was founding never took that back.

**Fix.** It takes that back when the order ends. Once its voter may have begun a registry, it keeps the order instead, so that the founding ends, and the replan can disband that cluster.

**Test.** `DiscoveryTest.anOrderThatEndsInTimeCallsTheFoundingOff`.
