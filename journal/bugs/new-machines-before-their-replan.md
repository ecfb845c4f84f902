# Four faults in replacing all machines

The faults are what [the fix for a second cluster](new-machines-found-their-own-cluster.md) left.

**Found by** a tester, on real processes. The causes come from reading.

| What happens | Cause | The fix |
|---|---|---|
| New machines found an empty cluster, and acknowledge an erasure or a list entry. `replan` takes them over with exit code 0, and both are gone. | `Newcomers.requireEmpty` counts only edges. | Refuse also if that cluster has an erasure, a list entry or a revocation. |
| `replan` comes while such machines are founding. It says that it has adopted them, and they halt until their folders are emptied. | A node's card takes its cluster from its files, while its storage is labelled earlier. So it is invited, and not disbanded. | Let the card say that it is founding, and `replan` wait. |
| After all machines have moved, `replan` refuses the right file if another cluster's node has an old address. This is a regression. | `Newcomers.enlist` asks a moved node at the address that it is giving up. | Leave a node that has moved out. |
| One site's new machine is up before those of all other sites. T stands still until another comes. | The new node takes its site's lane, but a leaving node is never chosen for a copy, and all others are leaving. | [Use leaving nodes as partners of last resort](leaving-node-takes-no-lane.md). |

**Tests,** in the table's order: `FoundingTest.newMachinesThatHaveAcknowledgedAnErasureAreNotTakenOver`, `aReplanWaitsForNewMachinesThatAreFounding` and `aReplanDoesNotAskWhoHasTheAddressesThatTheMachinesHaveLeft`, and `MembersTest.leavingNodesHoldTheSecondCopiesUntilTheirSuccessorsAreUp`.
