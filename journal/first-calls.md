# An edge's date is that of its first call

**Problem.** An edge kept the date with which it arrived, so every tool had to send calls in order, and [none could](bugs/first-call-was-a-later-call.md).

**The rule.** An edge's date is the earliest among its records since it last left, or since either end was erased. A record without a date changes none, and an edge that arrived without one stays so.

## Options

| Option | Why not |
|---|---|
| Make each tool wait for its earlier batches | It would mend the Java producer and one Kafka partition. It cannot order two sites or two partitions |
| A new kind of change, as ages have | It would log one entry where we log two. But the log, its index, the salvage and the reads of the past would all have to learn it |
| Look at the date in the pass's own look-up | That look-up often uses half pages, which have no dates. And nothing that differs between replicas may steer the pass |
| **A step before each pass, in which the entry moves out and in** | It was chosen. A transfer already logs a new value in that way |

`Redating` is that step. It looks only at records that are dated before their epoch's minute, since no edge has a later date. So traffic without `called_at` skips it.
While there are hubs, it takes one more round, which brings each record to the part that holds its edge's value.

## Details that matter

- **It begins at an agreed epoch**, with the rules of format 10. Otherwise an old epoch would replay differently.
- **Dates are compared as an answer would show them.** How much more of a date a replica stores depends on when it has rewritten its files.
- **The same minute lowers nothing.** A backfill's date sorts just before a live one of the same minute. If that counted, loading today's file again would make today's edges look like old ones, and hide a slow ring.
- **A live edge stays live** when a backfill lowers its date, until that date fades. At first it took the backfill's date as it was. A tester saw from the code that today's file, with the calls' start times, would then hide a ring whose calls had been sent live as they ended.
- **A call from over 90 days ago makes the date null**, since the first call is then too old to be known. The file loader used to send such calls without a date, and now gives them one.
- **The record that spares an edge from an erasure replaces its date.** A large epoch takes several passes, in the order of the dates. Only the first pass that has the edge may replace the date, so the step also consults the edges that earlier passes have spared.

## What it costs

At first every record that was dated before its epoch's minute took a second look-up, in whole pages and on one thread. Nobody measured that, since the reference runs send no dates. But real call records are mostly dated so, and on 32 cores `settled` [took only 1.2 to 1.4M a second](investigating.md#on-32-cores) in a replay of two weeks, against 5M undated ones.
In a small run's profile, the files' pages were three quarters of the step. An epoch with several dates also listed, sent and sorted its records twice: once for this step, and once to date its new edges.

| Option | Verdict |
|---|---|
| Dates in the half pages | Not built. They would take the memory that half pages exist to save |
| The latest date of each page, among its fences | Not built. It changes the files' format, and a busy page always has a recent date |
| **A file has no date after its own epoch** | Built. A call that was made since then can lower only a date in the deltas, which are in memory. A file without any date is never read |
| **The step runs in strands,** as a pass does | Built |
| **One list serves both purposes,** unless some records have no date or an erasure is under way | Built, from format 11 on, since it spares a round. A part's own records are no longer encoded either |

`ValuesTest` shows that calls since a file's epoch now read no more pages than undated ones, and take one more round where they took two. **No cluster has been timed with such calls.**

**A call from before a shard's last rewrite still reads a whole page,** if that file has dates. So the replay gained nothing that we could see: the step was 14% of its profile afterwards, and its stage at most 16% before.
We had expected a gain there, in the wrong belief that `settled` is founded without dates. It has dates from 1 to 90 days back, in files of the present epoch. Files that kept a bound for each row, or a coarse date in the half pages, would be the next things to try for backfills.
Each lowered date logs two entries, as a new edge does.

The file loader no longer needs its scratch file of 16 bytes a record, its table of first calls or its waits. It still collects calls by minute, 2 million at a time, because a batch has one date. The Kafka source and the Python client do so for the same reason.
