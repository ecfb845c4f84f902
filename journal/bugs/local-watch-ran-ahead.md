# A local watch ran ahead of the node's local answers

**Found by** a tester, on real processes. After a cut had healed, a watch with `consistency=local` sent the new T, and the next local count at that node was at an older one. That breaks promise 27, and was a regression of [the fix for flapping links](flapping-links-end-local-answers.md).

**Cause.** All watches shared one poller, which asks default questions while it can. That was right as long as local answers used the same T.

**Fix.** Local watches have a poller of their own, which gives out only local answers. An event says `local` unless it has reached a T that the quorum has confirmed, so a console that fell back during the cut still sees when that is over.

**Test.** `WatchTest.aLocalWatchIsNeverAheadOfLocalAnswers`.

**Cost.** Two more counts for each advance of T at a node that has a local watch open.
