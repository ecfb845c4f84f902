# A rollback to copies of a stopped cluster raised no alarm

Five of six machines were put back from copies that had been taken while the cluster was stopped. The sixth [found the rollback](t-went-back-with-the-voters.md) and refused to start, but told nobody.
The others went on, and counted 120 triangles where an analyst had seen 240.

**Found by** an attack on that fix, on real processes.

**Cause.** A witness blamed the registry only if a start that both of them knew had gone further on its own disk. If the node was down when the copy was taken, that start ends at the same version in both.

**Fix.** It also blames a registry whose document ends exactly where one of the node's later starts began, or before the first start that the node remembers.
The latter is a copy from before the node was added, or from before format 6. It is checked only at a start, when the registry is known to be this cluster's.

**What is left.** If the same node has also run on the older registry from another disk, neither past is shorter. It then refuses to start, but raises no alarm.

**Test.** `RolledBackRegistryTest.soDoesOneThatWasDownWhenTheCopyWasTaken` and `soDoesOneOfWhichTheCopyKnowsNoStart`.

**Cost.** One false alarm is possible, and only after a real rollback: a node was down from the copy until the rollback, ran on the older registry, and is started once the newest disks are back.
The cluster then stops until that node is [started on an empty folder](../../docs/emergencies.md#the-registry-has-been-rolled-back).
