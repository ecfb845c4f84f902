# A node that starts while its site is cut off gives no local answers

**This bug is open.**

**Found by** a reviewer, from reading. A test had demanded such an answer, but its rig skipped the join, so real nodes never gave one. The site's other nodes go on answering if they have a tally of each part.

**Cause.** A node reads the cluster's record and T through a majority of the voters before it starts any role. It keeps neither on its own disk.

**Why it is not fixed.** A node could store both, and answer from its tallies until the links return. But it cannot tell alone whether its disk is an old copy. From an old disk, its local answers would go back, it would accept revoked tokens, and it would show erased numbers. Each of those is worse than a refusal, and a node must catch up before it answers.
A neighbour that has kept running could vouch for the record and T. That would help only where the site still answers anyway, and needs an engine that starts without a registry. It has not been tried.

**Test.** `RestartTest.aLoneSiteGivesLocalAnswersAgainAfterALossOfPower`, which is marked `@KnownBug`.
