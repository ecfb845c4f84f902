# With no wide path, T fell more than 15 s behind

**Found by** `LinkFaultTest.ingestIsRefusedWhenNoPathIsWideEnough`, which caps a site's four links at 2 Mbit/s and at the
same moment raises the offer thirtyfold, and by the audit at 100,000 records/s with every link at 0.5 Mbit/s. Batches were
refused and every answer was exact, but too much had got in first. **The test now passes; the audit's case was not run again.**

| Longest staleness, one run each, 8 cores | The test | Every link at 0.5 Mbit/s, 45 s |
|---|---|---|
| Batches held while counting falters | 33.0 s | 25.6 s |
| Feeds sent in 32 kB pieces, and paths changed less often | 18.2 s | 23.9 s |
| No excuse for a lane that was not keeping up | 16.6 s | 24.0 s (35 s, a run of its own) |

A further rule, admitting only a trickle once T is 8 s old, gave 18.0 s and was dropped. So the last row's gain is within the noise.

**Readers threw away nearly finished chunks.** A backlog went as one message of up to 1 MB. On a narrow link that looks like
silence, so the reader gave up, and asked for the same bytes through a relay whose links were as narrow.

**A choked link looked like a takeover.** Between 3 and 9 s after the cap, with T all but still, 1.9M more records were
admitted. We took that for the excuse that late gossip gives, and now grant it only to a lane with less in hand than T had
lately passed. The same seconds then admitted 0.6M.

**Holding back made T look healthy.** T moves in leaps, and the held batches were all let in at once after one (1.6M records
in the third second). We blamed the leap for overstating T's speed, and measured speed over the whole time that a batch
waited instead: 23.4 s, no better. The history showed why. A second of holding leaves empty epochs, T crosses them and is
*fresh*, and a fresh T switched the limit off: 2.5M records went in within a second. Now a lane with traffic may have only
five seconds of proven speed in hand, fresh or not, and the pace is checked again after the queue for the log. The test
then gave 9.2 s (32 cores, heavily loaded; one run).

**What was left** ([taken up later](overload-and-a-death.md)). A lane that was idle has no proven speed, and is trusted for its first seconds, or a cold cluster could
not take its full load at once. A burst on an idle cluster whose links are already narrow can still put T behind. With every link narrow, the logs also try one partner after another for about
ten seconds, sending their unconfirmed entries again each time.
