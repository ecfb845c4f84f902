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
