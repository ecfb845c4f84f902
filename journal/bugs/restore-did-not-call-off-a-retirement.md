# An abandoned retirement was carried out after a restore had succeeded

`tercet site retire` waited in a paused node, and the operator gave up on it. The site came back, and `tercet site restore` succeeded. Then the node woke, and retired the healthy site.

**Found by** a tester, who attacked [the fix of late commands](order-carried-out-late.md) on real processes.

**Cause.** The restore found nothing to change, so it left no mark in the cluster's record, and the late request saw no reason to stop.

**Fix.** An order that has a `seen_version`, as those of the commands do, writes a new version even if it changes nothing else. Every request that was sent before it, and has a `seen_version` too, is then refused.

**Test.** `LateOrderTest.aRestoreCallsOffARetirementThatHasNotBeenCarriedOutYet`. The first case has not been run again on real processes.

**Cost.** One write to the registry for a command that changes nothing.
