# Rings that take days

A ring whose members met over 3 to 14 days raised no alert, since the detector looks at the links of about a day. It now does.

## The limit

A ring shows in its triangles, and the graph finds each triangle once, when its last link comes. A daily scan of a fortnight's links would intersect the same rows again. It would repeat at least a day's work of the graph, every day, and report a ring up to a day late. So the cheapest scan is one that starts from what the passes have already seen.

## Options

| Option | Outcome |
|---|---|
| A daily scan of every young link | Not built, for the cost above (reasoned). |
| A second detector for slow rings | Not built. It would repeat the search, the score and the merging of alerts. |
| The same detector on a view that squeezes 15 days into one | Built, as `SlowView`, `SlowRings` and `SlowScans`. |
| A bit on each stored date, which says that the link came live | Not built. It would tell a backfill from live traffic exactly, but changes the graph's format. |

## How it works

- A pass leaves a slow clue where a new link closes triangles of young links that span days. Its strength is the young common contacts, less three times the old ones, less a quarter of the contacts that were not looked at. An epoch with a backfill leaves none.
- Every 30 s, the scanning node searches from the strongest clues, at the newest T. This takes at most a sixth of its time. After a scan with ten rings or more, the next follows at once, and they may take half.
- A find needs 20 young links on three days or more, of which at most two thirds fall on one day. One link must be known to have come live.
- The alert takes in the ring's growth for 15 days.

The norm is the detector's usual one: the pace of the network, and how much choice the members had. No history is kept of each number's own pace.

## Measurements

All rings are planted by a generator, and so are the labels.

| Run | Found | Alerts that were true |
|---|---|---|
| The detector alone (`Trial fortnight 30000 60`, seed 1), all 8,710 clues, 126,652 rows read | 30 of 30 | 91% |
| The same, only clues stronger than 2 | 26 of 30, and 6 of 10 with eight members | 93% |
| Five nodes on four cores, `settled`, seed 42, 20,000 subscribers, 20,000 records/s, 14 days replayed in 120 s | 31 of 48 | 31 of 33 |
| The same with seed 7, 200,000 subscribers and 22 million edges | 25 of 48 | 25 of 26 |
| The same with 100,000 subscribers and new rings, offered 30,000 records/s, and scored 180 s after the load | 57 of 60 | 57 of 63 |
| `bin/suite slow-rings --investigate --seconds 100 --seed 21` on 32 cores, with a graph of that seed, 2 million subscribers, and scored after 60 s | **669 of 1,000** | 669 of 719 |
| `bin/suite slow-rings --seconds 90 --seed 22` there, without analysts, and scored after 90 s | **751 of 900** | 751 of 787 |

The first two rows are from the seed that the rule was developed on, and from before a clue had to span days.

The first two runs on `settled` were scored 45 s after the load, which was too early for the second. Its cores were saturated, and its scans came 45 and 100 s apart. The last one raised 21 more alerts, which made 47 for 48 rings. Those were not matched against the planted rings, so they do not show the goal of nine in ten. The suite now waits for 180 s.

In the first, 11, 10 and 10 of 16 rings were found for 3, 7 and 14 days. Of the 17 that were missed, 15 were made of existing numbers, and 14 of those lay in one region. The likely cause is the small population, in which such numbers already have many contacts in common.

The third run missed two rings of 8 fresh numbers in five regions, and one of 20.

**Both runs on 32 cores miss the goal of nine in ten.** The first found 241 of 246 rings of 20, 202 of 229 of 12, and only 226 of 525 of 8. Their speed made no difference, nor whether their numbers were fresh.
It was not a clean run: the cluster [took only 1.2M records/s of 2M](investigating.md#on-32-cores), and we had time to wait for only 60 s. The finds rose from 489 to 669 in the last 30 of those.
So the scans had a backlog, with ten rings and 120 innocent groups planted each second, and the smallest rings have the weakest clues. 
The second run was overloaded too. It had found 498, 651 and 751 rings after 30, 60 and 90 s, and by then 450 of the 458 with 12 or 20 members, but 301 of 442 with 8. So the scans find three to five rings a second, the largest first, and many of the rest were late and not missed.
How many would have been found in the end is still not known, since a third run with the whole wait of 180 s [was lost to a crowded host](investigating.md#on-32-cores).

A slow scan holds up the quick ones while it runs. By the gap of 100 s, that was about 16 s on the saturated cores.

## A wrong guess

The first version skipped slow scans while the quick ones were over 30 s late. An overloaded cluster is always that late, and found 0 of 60 rings. Slow scans now have their own share of the time.

## What is still missed

- A ring that takes more than 14 days.
- Some rings of existing numbers, as above, and rings across regions, which leave fewer clues.
- [Small rings amid fast growth](bugs/small-rings-amid-growth.md).

There is one false alarm by design: a single live link can complete a ring whose other links came in a backfill.
