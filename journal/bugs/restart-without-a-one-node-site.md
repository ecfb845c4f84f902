# Nothing was answered after a restart that a site of one node missed

Five sites had one node each. All were killed just after an answer, and four came back on their own disks. They should have answered at the frozen T.
Instead the count got `503 site_unreachable`, with "tallies/1-0 is still catching up", for as long as the fifth stayed away.

**Found by** a tester, on real processes.

**Cause.** Replicas that start count the last moments before T again, from the lanes' logs. The absent site's lane had only one other copy, at its partner.
That bookie had restarted, so it could not vouch for where the log ends, and a lane was served only once it had been taken over.

**Fix.** A node whose takeover has to wait serves what it has found so far (`InterimFeed`), but only the epochs that have been counted before. Their seals were confirmed, so they are the same wherever the log ends.
An old disk at the partner only makes it serve fewer of them. The takeover still waits, and T stays frozen. This holds for any lane that waits for an absent node, at a larger site too.

**Test.** `LanePromisesTest.answersComeAfterARestartThatASiteOfOneNodeMisses`, and the test after it.
