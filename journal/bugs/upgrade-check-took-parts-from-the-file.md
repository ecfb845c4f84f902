# `upgrade check` passed heaps that the new release then refused

**Found by** a tester, on real processes. The check approved a cluster of format 5. After the stop of all nodes, two of three voters exited with "has a heap of 768 MB, and needs 864 MB".

**Cause.** A cluster of format 8 or older cannot describe itself, so the check worked out `parts` from the file. Its default follows the largest site, which had shrunk since the founding. A node goes by the founded number.

**Fix.** The check takes the number from the old cluster's status, which names every replica's folder. It also no longer asks the nodes of retired sites.

**Test.** `UpgradeCheckTest.anOldClustersPartsAreThoseOfItsReplicasAndNotOfItsFile`.
