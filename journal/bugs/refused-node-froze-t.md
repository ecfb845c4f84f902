# A node that refused its heap had already made T wait for its site

A site was retired and restored. Its new machine had too small a heap, so the node refused to start. About 16 s later T froze everywhere.

**Found by** a tester, on real processes. It came with [the check against the founding's parts](heap-check-counted-other-parts.md).

**Cause.** The check ran after the node had joined, and so after it had written that T must wait for its site again. A raise of the format came before it too.

**Fix.** The check runs before the node changes the cluster's record.

**Test.** `StartCheckTest.aRestoredSiteIsNotAwaitedForANodeThatHasRefused`.
