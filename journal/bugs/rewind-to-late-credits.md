# A site that had nearly caught up rewound its whole backlog

A site came back from a power loss with a backlog, and one of its nodes reached 1.07 times its memory budget. In another course of the same scene it was 1.42.

**Found by** `MemoryTest.aBacklogSpillsToo`, when other changes gave it a new course.

**Cause.** A replica that gains no ground for 5 s by copying computes instead. Its ground was the end of its credits or of its change log, whichever was older.
This one had just copied the whole log, and the credits were under a second from arriving. It led from the end of its credits, so its team undid the whole backlog, and [held that in memory](rewind-past-the-budget.md).

**Fix.** When the change log gains 7.5 s or more ahead of the credits, copying evidently works, and the 5 s begin again.

**What is left.** A part that can copy nothing at all for 5 s still computes, and its team rewinds to it. Such a rewind now [spills to disk](long-rewind-passes-the-budget.md).

**Test.** `ReadinessTest`, and the test that found it.

**Cost.** If the credits never come, the replica begins to compute 5 s after the log's last such gain.
