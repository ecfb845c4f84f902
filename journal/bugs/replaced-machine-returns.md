# A replaced machine that booted shut its successor out

A dead machine was replaced under its name at a new address. When the old one booted once more, it joined. The successor then counted as down until it was restarted.

**Found by** a tester, on real processes.

**Cause.** A node was admitted by its name alone, and gossip believes the latest start.

**Fix.** A node exits, before its voter or bookie start, if its disk has missed a later start and its address is not the cluster's. Either alone is allowed, since a node may move, or come back on an old disk.
Halting the node that has been overtaken was rejected: two machines under a supervisor would take turns for ever.

**What is left.** Two machines whose files give the same host name are not told apart.

**Test.** `MembersTest.aMachineThatHasBeenReplacedAtAnotherAddressDoesNotStart`.
