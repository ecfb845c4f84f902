# An alert dated an edge after that had left

**Symptom.** With a retention of 40 s and a scan that was 16 s late, an alert showed no `first_seen` for one edge, and kept none.

**Found by** [the check of the promises](../promise-checks.md#the-checks-of-handovers-bulk-credits-and-early-reads). Twenty simulated outages did not show it again. A second run of that check (seed 9501) did, for 11 edges of one alert. One of the tests waits until the first of twenty edges has expired, and only then closes a ring over the others and stops T for 8 s.

**Cause.** A scan takes its links from its own moment, but their dates from the present T. An edge that had expired in between had no date, which the reply could not tell from an edge that is too old to have one. That had four effects.

- The alert showed null. No date is earlier, so no later check replaced it.
- An edge that had left and come back showed the date of its return, beside the stamp of its first arrival.
- Links without a date pass for old friendships. With a stop of 20 s, the same ring raised no alert.
- The check of open alerts looked such edges up once more, at the T of that moment, and took those that were there for too old. An edge that came back between the two look-ups lost its date. That is what seed 9501 met: all 11 edges had come back in one batch. Our guess had been the first effect, and the record of the first run was gone, so we cannot say which that was.

**Fix.** The reply now says that an edge is absent. A link that is absent, or whose date is later than its arrival, is read again at the scan's own moment. The check of open alerts uses the same rule. Its second look-up is deleted.

| Option, none of them timed | Verdict |
|---|---|
| Read every date at the scan's moment | It is the simplest. But every scan would read several seconds of the logs with their values, and would know fewer of the first calls in a file that is still loading |
| Read every missing date again | Most edges of an old network have none, so that doubles the look-ups |
| **Read only what has left** | Nothing more is read unless an edge has left. The pairs of a clue are mostly guesses, so they are not read again |

A node of format 10 gives no date for an absent edge, so the fault is possible until the last of them is upgraded.

**A second way, found by reading.** New alerts were not checked for lowered dates, since a scan has just read them. But a case is read by another node. If a date was lowered while that node was paused, the case kept the old one. Every alert that is new or has changed is now checked once.

**Tests.** `AlertsTest.soDoThoseThatExpireBeforeTheScanReadsThem`, `andThoseThatComeBackWhileTheAlertIsBeingChecked` and `aCaseFollowsADateThatWasLoweredWhileItWasBeingOpened`.
