# Scans for rings at the real rate

**Problem.** At 100,000 new edges a second, one scan meets 500,000 of them. In our generators' mix those hold 60 rings and 720 innocent groups. [The first design](dated-alerts.md) read 4 million contacts for them, and had room for about 200,000.
It also dated every contact. A date lies in the row of the smaller end, so that was a look-up in another row for half of them.

All traffic here is synthetic, and all figures were measured unless they say otherwise.

## The steps

| Step | What it costs | Left of 500,000 edges, on `Province` |
|---|---|--:|
| The pass looks at the dates in the row that it has just read | No read and no message | 3,800 clues above a strength of 2.5 |
| A clue inside a group that is *resting* goes to the end of the queue | Two slots of a table | |
| All pairs among a clue's corners are dated, which ranks it as a *lead* | Seven rows at most | |
| The members' contacts are listed, without dates | One row each | 3,200 rows, with 265,000 contacts |
| Only contacts that are new, or that two of those rows share, are dated. A group that may be a ring gets 16 more for each member | | Dates from 29,000 rows in all |

A group that has been read rests until it should have enough links at its pace so far, and a quarter of its age more. It is then read again, whether or not it has given another clue. A finished group rests until it is twice as old.
Nothing is refused outright: a scan that has room still follows every lead, so on light traffic an alert comes as soon as before.

## What was tried

`Trial province 60000 100 1 1 0/2.5/DOUBT` replays two days of a small network, which have about one scan's edges. It leaves out surges, weak clues and leads above that doubt, as a full scan would. Its reads in all are then one scan's reads at the real rate.

| Step | Rings of 60 | Rows listed | Rows read for dates |
|---|--:|--:|--:|
| Every lead is followed, with lazy dates | 56 | 38,800 | 200,000 |
| Ranking alone, within 2,400 rows, on [34,560 copies of that network](../experiments/stateless-scans/README.md) | **6** | 2,400 | 20,000 |
| Ranking and resting | 54 | 5,100 | 37,000 |
| Stricter about gaps and old triangles, and longer rests | 49 | 3,400 | 30,000 |
| Instead, a second look starts from eight members, and is skipped if the group has been read since | 54 | 4,300 | 32,000 |
| **And stricter about gaps only** | 54 | 3,200 | 29,000 |

A scan now has room for 4,000 rows. At the real rate about 6 million members would be resting, in a table of 8 million slots, and 110,000 second looks would be waiting, of 200,000 allowed (computed from the same run). No trial has filled either.

**A wrong guess.** We hoped to need no memory, which would have survived a failover. But the best-looking leads are the edges of large rings that are half built. Each of those rings gives dozens, and they took every row.

## A file is judged as it stood

A live scan sees a group halfway, and may pass it then. A daily file showed only the end, and gave 103 of the 118 live alerts on `province 40000 60 1 2`. So a ring could hide in a file by loosening afterwards.
Now each link that came late is also searched in the graph as of its own minute. That gives 113, and files every five minutes give 114 where they gave 112.
It has a price: nearly all the alerts that files gained are false, so their share of true ones fell from 74% to 68%, beside 67% for live calls.

## The generator that was held back

`Trial country 60000 100 103 104` ran once, on new seeds, after the constants were settled. Its source had been read by then.

| Way | Of 5 or 6, in a minute | In an hour | In a day | True alerts | With just the members of a live alert |
|---|--:|--:|--:|--:|--:|
| The goal | 80% | 90% | 75% | 67% | All |
| At the real rate, `0/2.5/0.5` | **28 of 40** | 47 of 47 | 26 of 33 | 101 of 135, 75% | |
| Live, with room for every lead | 36 | 47 | 33 | **116 of 191, 61%** | |
| A file every five minutes | 37 | 47 | 33 | **117 of 186, 63%** | **181** |
| A file a day | 37 | 47 | 33 | **117 of 189, 62%** | **179** |

The bold figures miss their goals. The first way took 3,500 clues and 3,560 rows for a scan's edges, so it fits. Of its rings of five only 11 of 21 were found.
Scans that have room find more of everything, innocent groups too. The earlier figure of 75% for live calls had left out surges and weak clues, and so hid that.

**Not merged.** Asking for 8 more links for each tenfold of time, up to 20, raised the true share of a daily file on `Province` from 68% to 76%, and lost none of its rings. It is one line in `Group.linksNeeded`.
It would miss five numbers that take over three minutes, and six that take over fifteen. It has not been run on `Country`, or against the tests.

## On a real cluster

`TMPDIR=/dev/shm bin/suite rings --seconds 120` ran once, with ten nodes on 32 cores, and before files were judged as they stood. It sends 2M records/s to a settled graph of 224 million edges, with ten rings and 120 innocent groups a second. A quarter of the rings span regions.
That graph is 450 times too small, so the load is dated as one day, and each subscriber gains about as many contacts as in a real one. The groups follow `Province`, so this is no held-back traffic.

| In a minute | In an hour | In a day | True alerts | p99 | Refusals |
|--:|--:|--:|--:|--:|--:|
| 364 of 400 | 390 of 400 | 360 of 400 | 1,114 of 1,409, 79% | 1.42 s | 0 |

Scans were cut short throughout, about one every 7 s, and the last alerts came some 50 s after the load had ended. A longer run of this mix would fall further behind or find less.

## What it costs

`0cc01b24` took turns with a copy that has no dates, clues or scans, at `TMPDIR=/dev/shm bin/suite settled --rate 2M --seconds 70` on 32 cores.

| | µs a record | Disk, bytes an edge | Of those, shard files |
|---|--:|--:|--:|
| Without | 9.9, 9.9, 9.6 | 113.2, 113.8, 114.3 | 50.9 |
| With | 11.1, 10.7, 10.2 | 120.0, 121.0, 121.5 | 56.5 |
| More, by the medians | **8%, where 5% is the goal** | 6% | 11%, where 15% is allowed |

A profile from before these changes gave 1.4% to the passes' looks, 1.5% to reading rows, and 1.5% to reading the logs back to a scan's moment. What the dates themselves cost in rewrites and look-ups was not measured apart, and neither were these three savings:
dates are now read at T, the pace is sampled only once the network has grown by a thousandth, and a full `ClueBox` drops weak clues without sorting them.
