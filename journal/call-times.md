# The time of a call, from files and Kafka

**Problem.** An edge keeps the date with which it first arrives, and nothing can correct it. A batch has one date. Files come in any order, and write times in many ways.

## Order

Since format 10, [an earlier call lowers the date](first-calls.md), and the scratch file and the rounds below are gone.

| Option | Cost | Outcome |
|---|---|---|
| Begin a new batch whenever the minute changes | A batch for each row of a shuffled file, and a repeat may come before its first call | The Java `Producer` does this only before format 11 |
| Sort, and send eight batches at a time | Batches overtake each other, so a date can be some minutes late | Not built |
| Sort, and wait after each minute | 1,440 waits for a day's file, however small. At 0.1 s each that is over two minutes (computed) | The Python client, which sends one batch at a time anyway |
| **Sort, and send in rounds of 262,144 records, in which a repeat travels with its edge's first call** | A hash look-up for each record, and one wait a round | Chosen for files |

The sort keeps a list for each minute, and moves them to one scratch file every 2 million records. Calls that are too old to keep their minute share their day's list, so 90 days take about 90 lists and not 130,000.

A Kafka slice is cut by minute, earliest first. Its batches are still named by their places in the slice, so a replay gives the same names. A bundle of quiet partitions that spans two minutes goes slice by slice.
Slices are in flight together, so there an edge can get the time of a later call. Waiting for all partitions would let an idle one stop the rest.

## Spellings

A list of formats would need one for each combination of date, clock and zone. So `CallTimes` finds the time of day, takes what follows as the zone, and what precedes as the date. A time with no zone is refused, and so is a date whose day and month could change places.

**A wrong guess.** We took any 10, 13, 16 or 19 digits for a time since 1970. But `01082027100500` is 8 January 2027, and was read without a word as a moment in 2004. Such dates are now tried first, and digits with a leading 0 are never a time since 1970.

Parquet's timestamps in UTC, local ones, INT96 and dates were tried once, on files that PyArrow wrote. Avro's local timestamps and dates were not tried.

## A day from a far site

A user's 62,544 calls of one day took 42 s at the farthest site, since each of their 1,440 minutes was a batch. The Java producer has since sent 64 small batches at a time. But the Python client sends one at a time, and each waits for its second site.

Sending side by side from Python would have ended its promise that the first so many rows are saved. A batch from Kafka [could already have several dates](kafka-offsets.md), so now any batch can (`runs=true`), and nothing new is stored. A cluster of an older format refuses that, and the client then sends by the minute.

| Five nodes on four cores, with the reference links | Seconds |
|---|--:|
| Python, by the minute | 11.2 for one hour's calls, so about 270 for the day |
| Python, with runs | **1.5, 1.6, 0.6** |
| `tercet ingest`, with its own start | 7.7, 7.2 |

The dates of all 54,537 edges of one such day were compared with the frame, and were right. `bin/time-calls` now times both.

That script ran once on the same small cluster with `--records 1000000`, and every count was right. Its worst gap was the command's dated day: 10.1 s for 1,000 records and 19.7 s for a million, where undated Parquet took 3.9 and 6.1 s, and Python's dated day 1.6 and 7.2 s.

So the Java producer, which the command uses, now sends runs too, up to 1,440 in a batch. It first asks for the cluster's format, since a refused batch of hundreds of minutes would go in pieces one after another.
If it gets no answer at once, it keeps to a batch for each minute. The two commands took turns against one cluster of five nodes on four cores. Each sent a shuffled file to the farthest site, with `--wait`.

| Seconds, with the command's start | `1a3a78be` | With runs | Batches |
|---|--:|--:|--:|
| 62,544 calls of one day | 16.6, 13.3, 12.6 | **6.9, 5.8, 6.2** | 1,441 and 4 |
| 62,544 calls of 20 days | 19.8 | **6.3** | 3,688 and 5 |
| A million calls of one day | 20.2, 18.0, 18.6 | **14.4, 14.9, 14.3** | 1,441 and 50 |

The dates of all 49,516 edges were compared with the file, once for each of the first two rows, and were right. One whole run of `bin/time-calls --records 1000000` then had every count right, and the dated day took 2.9 s for 1,000 records.
A million took 14.4 s, which is still its worst gap: Python took 6.4 s, and the command 11.1 s for undated CSV at the nearest site. We have not looked for the cause of that.

**What the timing missed.** We had tried only one day, which is 1,440 runs. A frame of 20 days makes batches of 10,000 runs, and each stopped a lane's leader for 11 s: `ingest.TrafficMix` walked all of a batch's sections once for each section. It now takes one pass.
