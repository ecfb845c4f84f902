# Adding nodes at one site kept a node of another site from starting

The configuration left `parts` out, and the cluster had been founded with four. After three nodes were added at Oslo, Madrid's node refused its next start: it wanted a heap for eight parts.
A cluster that had shrunk was checked for too few.

**Found by** a tester, who attacked [the check of the heap](heap-too-small-for-its-parts.md) on real processes.

**Cause.** The check worked the default number of parts out again from the file's largest site, although the number is fixed at the founding.

**Fix.** A node checks its heap against the parts in the cluster's record, once it has read that and before it takes up any work. It checks before it touches its disk only if the file states `parts`.

**Test.** `NodeTest.aFileThatLeavesThePartsOutIsCheckedForThoseOfTheFounding` and `StartCheckTest`. The first case has not been run again on real processes.

**Cost.** Without `parts` in the file, the refusal comes only once most voters are up. A new cluster has then been founded.
