# A restarted voter gave up its memory while a witness was out of reach

Of five voters, two had kept running, one was dead, and one waited with a new disk. The fifth restarted while one of the first two was cut off. The cut healed, but there was no quorum until the dead voter was started.

**Found by** a tester, on real processes. It came in with [the rule that five voters need two witnesses](lagging-voter-spoke-for-an-old-disk.md).

**Cause.** A voter that is not confirmed [clears its memory](restart-beside-an-absent-voter.md), so that it can take part in a cold start. It did that once it had heard two others. But two of five allow no cold start, and the second witness could still answer.

**Fix.** With five seats, it keeps its memory until it has heard three others, and with seven, four (`Voter.hasHeardEnoughToWait`). If that many answer and the second witness is not among them, it still gives up, since the others may need it for a cold start.

**Test.** `MovedVoterTest.itKeepsItsMemoryUntilTheSecondOfTwoAnswers`.

**Cost.** None is known.
