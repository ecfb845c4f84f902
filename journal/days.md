# Surges over days

## The problem

Analysts ask who surged today, this week or this month. A tally's log reaches back 15 minutes, and its counts are net of departures, so neither can say.
The answer must be exact at T, forget an erased number, and survive whatever the tally survives. It may cost 3% of the processor time, and 4 bytes for each subscriber and day in a copy.

## Where the days are kept

| Option | Why, or why not |
|---|---|
| A column for each day in the table, by id | It would inherit snapshots, copies and repair. But it takes 31 bytes a subscriber where the whole table takes 23, every snapshot would write the month again, and an erasure could not be undone for a question about the past |
| One file for each day | An erasure anywhere would rewrite the tally's whole month |
| **A file for each day and shard, by number, and a list that commits them** | Chosen. An erasure rewrites a sixteenth, a file fits the heap, and numbers survive a restore into other parts |

The files lag T by a little more than the history. Every 225 s, by default, the entries that are about to leave the log are *folded* into them. So the days at any epoch that can be asked about are the files and the log after them, and the path of a record has no new step.

- **Repair and copies are one thing.** All replicas fold at the same epochs, and a file is named after its checksum. A replica that lacks anything completes its own list or another's, with files from any replica. It counts as unverified until then, so a move waits for it.
- **A day that all four replicas have lost** cannot be made again. Once every replica has said so, the cluster's record moves the start of the days to the midnight after it, and answers say so in `since`. Until then that tally keeps its log, and questions over days fail.
  This gives up the other tallies' earlier days too. A start for each tally would keep them, but no ranking could use them.
- **An erased number** may have left the table long ago, and still be in the files. So from format 11 on, an erasure always gets a row in the log. The price is that such a number is in the table for 45 minutes, and that the feed of changes lists it with zeros.
- **A backup** reads the days as an export at its watermark, and stores them behind the counts in the same table. So an increment has only the days that have come or gone. An export that outlasts a fold goes on reading the older list.

## How a ranking is made

| Option | Why, or why not |
|---|---|
| Sum the files into a window by id | Over a month ids change hands, and finding millions of numbers holds the table |
| Merge the files with the log for each question | Seconds for each tally at the real size |
| **The best of the files and the best of the log, deepened until nobody else can pass** | Chosen. It is Fagin's threshold algorithm. The files are read once for each fold, window and prefix, and again only if a new leader of the log might enter the ranking. *Subtotals* of the earlier days stay on the heap, so those passes read two lists |

Candidates who have no contact at T are passed over. If a quarter of a million are tied or have left, the question is refused as too costly.

## Measured

`DayBenchmark DIR 2000000 2000000 30` is one tally of 2 million subscribers, of whom most close triangles every day. It is a single run, in processor time, on Xeon cores of a very busy machine.

| | |
|---|--:|
| Bytes for each subscriber and day | 2.06 |
| A fold of 2 million rows, into no file; into a full one | 198 ms; 247 ms |
| The first ranking of 1, 7 and 30 days | 244, 369 and 1,541 ms |
| Another pass over 30 days, as after a fold or for a new prefix | 1,518 ms; with subtotals, in a second run, 156 ms |
| Each later one; with a prefix | 9 to 26 ms; 36 to 46 ms |

On 32 cores, `bin/cost investigating` with a history of 60 s folded every 15 s, which is fifteen times as often as by default. Folding was **1.9%** of the nodes' samples (1,017 of 52,280), and ranking for 40 analysts 0.5%. That is one profile of 30 s, with 2 million subscribers, on a crowded host and an overloaded cluster. Its files held only minutes of one day, but the benchmark's fold into a full file cost only a quarter more.

The rest is reasoned. At the real size and 2M records/s a fold should take about a second of each replica, which is one core in all, or 2.5% of the 42 that were busy. No cluster of that size was timed with folds, since the first comes after 19 minutes.
The files would take about 290 GB in all, and the log is kept up to a quarter longer.

`DaysTest` holds rankings and exports to a naive tally over months of erasures, leavers and power losses. `DaySurgesTest` wipes and damages replicas, `RestoreTest` restores into other parts, and the simulation recounts surges over days under all its faults. Its runs cross no midnight.

## What failed

- **"A copied log reaches as far back as its donor's list."** In seed 4,000,025 a tally was copied from a damaged twin, whose log began later than any replica's list ended. It would have stayed unverified for 19 minutes, until their folds had caught up.
  A donor now folds ahead for the asker, and keeps the files of the list that it has lent for as long as they are being fetched. That also ends a race with the next fold on a slow link.
- The first restore lost all days, because a node rebuilds the proposed record field by field, and left the new one out.
- We took a new cluster's first epoch for the moment of its founding. It is 0, so such a cluster has kept days since ever, and `since` is the plain midnight.

## What stands in the way now

- **The first question after a minute without any, or after midnight, reads the whole window.** With 15 million active subscribers in a tally, that would be about 3 s for a week and 11 s for a month, on one thread. Subtotals on disk would cure that.
- Every backup reads all 31 days, as JSON. At the real size those are more rows than the edges.
- Both of a site's replicas fold. The second could take the first one's files.
