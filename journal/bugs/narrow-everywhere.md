# With no wide path, T fell more than 15 s behind

**Found by** `LinkFaultTest.ingestIsRefusedWhenNoPathIsWideEnough`, which caps a site's four links at 2 Mbit/s and at the
same moment raises the offer thirtyfold, and by the audit at 100,000 records/s with every link at 0.5 Mbit/s. Batches were
refused and every answer was exact, but too much had got in first. **This is only partly fixed.**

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

**What is left.** T moves in leaps, and a leap overstates its speed: the held batches are all let in at once (1.6M records
in the third second), and take 13 s to pass. With every link narrow, the logs also try one partner after another for about
ten seconds, sending their unconfirmed entries again each time.
