# A site whose links flapped gave no local answers

A site was cut off, came back, and was cut off again some seconds later. For the whole second cut it refused every local question, although it had exact counts at the earlier T.

**Found by** a tester, on real processes.

**Cause.** After the heal, T leaps to where the shadow sites are. The returning site hears of that at once, and local answers always used the newest T, which its own tallies had not reached.

**Fix.** After T has stood still, for twice as long as it did, and whenever the site is cut off, local answers go no further than the site's own tallies (`LocalWatermark`). They never go back.

Falling back to an older epoch only during the second cut would not do: one answer at the new T, fetched from another site between the cuts, forbids every older one. Making T wait for the returning site would make all sites' answers stale for the sake of one.

**Cost.** At a site that is catching up, local answers are older than default ones. A local question whose `min_watermark` is ahead of the site [waits for it](one-watch-ended-local-answers.md).

**What is left.** If a node restarts meanwhile, or the site needs longer to catch up, a second cut still finds it without a tally at the last answer's epoch.

**Test.** `HealedCutTest.aSiteThatIsCutOffAgainBeforeItHasCaughtUpGivesLocalAnswers`.
