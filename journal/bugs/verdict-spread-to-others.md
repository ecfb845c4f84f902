# A verdict spread to numbers that no analyst had seen

Three members of a household that was marked as benign formed a ring with 17 new numbers. The only alert was then `benign`, with 22 members. Likewise, six strangers came to stand under an analyst's verdict of `fraud`.
And an alert of 89 days took in a new ring, which was deleted with it a day later.

**Found by** two testers, on real processes and on the simulated runtime.

**Cause.** An alert that grew kept its state, while its members and links were replaced. Whether it was too old to grow was asked only of closed alerts, and any note renewed them.

**Fix.** The evidence of a closed alert no longer changes. If the ring gains members the alert is new again, and keeps the verdict with the members and links that it rested on, also through a backup.
No alert takes in a ring after a quiet day, or in the second half of its life. The console sends the state and the number of edges that it showed, so a verdict or a takeover from a stale screen is refused.

**Test.** `aClosedAlertThatGainsMembersIsNewAgainAndKeepsItsVerdict`, `theEvidenceOfAClosedAlertStaysAsItWasJudged` and `anAlertNearItsEndDoesNotTakeANewRingWithIt`, all in `AlertsTest` of `engine`.

**Cost.** Pages of alerts and backups have a new field. The webhook and Kafka are not told of a reopening, as they are not of other growth.
