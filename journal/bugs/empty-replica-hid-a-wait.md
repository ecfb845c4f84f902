# An empty replica hid what T was waiting for

**Found by** `RemedyTest`, which stops all three replicas of a part and expects status to go on naming them.

**Cause.** Status named the nodes only while no site was running a replica of each of the duty's parts. After 45 s the dead nodes
were given up, and their neighbours began empty replicas. Those had nobody to copy from, but they counted as running, so T was
frozen and status gave no cause.

**Fix.** A replica counts only if it has everything that the lanes have dropped.
