# A replaced machine that booted shut its successor out

A dead machine was replaced under its name at a new address. When the old one booted once more, it joined. The successor then counted as down until it was restarted.

**Found by** a tester, on real processes.

**Cause.** A node was admitted by its name alone, and gossip believes the latest start.

**Fix.** A node exits, before its voter or bookie start, if its disk has missed a later start and its address is not the cluster's. Either alone is allowed, since a node may move, or come back on an old disk.
Halting the node that has been overtaken was rejected: two machines under a supervisor would take turns for ever.

A second tester broke that in three ways.

| What happened | The fix |
|---|---|
| The old machine booted on an empty disk, and shut its successor out as before. | An empty node at an unlisted address watches its document in the registry for 3 s, and exits if somebody is writing it. |
| A moved node first started without its volume, and was then refused on its own disk. | A start's token now has a hash of the address. A start at the node's own address does not count against it. |
| The old machine had only hung, and ran on beside its successor when it woke. | A node halts once it has been overtaken and its address is not the cluster's. The check at its next start then refuses it, so the two do not take turns. |

**What is left.** Two machines whose files give the same host name are not told apart. An old machine with an empty disk is let in while its successor is down, since that is just how a move looks. It halts when the successor starts.

**Test.** `MembersTest.aMachineThatHasBeenReplacedAtAnotherAddressDoesNotStart`, and the three tests that follow it.
