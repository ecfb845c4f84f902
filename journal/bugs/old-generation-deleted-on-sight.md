# A node deleted every folder that the registry did not name

*This bug was in the earlier storage, which has been removed.*

**Found by** writing down, for [each deletion](../../docs/dev/deletions.md), what makes it safe. This one had only "the record does not list the part".

**Cause.** That is true of a replaced generation, and also of two cases in which the folder may be the last copy:

- The registry has lost its newest state, and names an older generation than the disks hold. Every node would then delete the only generation that exists.
- A node was away during a change of plan, and returns when the new generation has lost a site.

**Fix.** Only a generation older than the record's oldest is deleted, and only while every part of the answering one has a live, verified replica on disk through all that the lanes
have dropped. A folder that is *newer* than the registry halts the node. Leaving it alone would not do, since the next plan would get its number and write into it.

**Held by** two tests that failed on the old code. For the present storage they are `RepairTest.aNodeThatWasAwayKeepsItsReplicasWhileTheirSuccessorsLackACopy` and `aRegistryThatHasForgottenAMoveDoesNotMakeNodesDeleteTheirReplicas`.
