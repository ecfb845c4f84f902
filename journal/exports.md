# Exporting a whole table at one T

**Problem.** No table came out. Counts could be fetched only for numbers that one already knew, a thousand at a time, so nobody could feed a warehouse.

## One stream, or pages

A single streamed reply is simplest for curl, but it ties the export to one node and one connection, and a failure after the status line cannot be reported. We chose pages.
The cursor holds T and a position, so any node serves the next page, a retry repeats nothing, and an abandoned export leaves only a lease, which runs out. The storage is reached through the two methods of `ExportSource`.

## When it outlasts the history

Past counts and edges are kept for `history_s`. At first an export that took longer failed. At the rates below, the default of 16 minutes
is enough for only about 190 million subscribers or 790 million edges. Now [each page renews a lease](bugs/jobs-had-to-end-within-the-history.md) on the logs, which a short disk ends.

## A check for free

The contacts of all subscribers are twice the edges, and their triangles are three times the total. The command asks for the whole graph's counts first.
That gives the progress bar its total, and a lost or repeated page makes the export fail. The file gets its name only after that check.

## Measured

One run each, on six nodes at three emulated sites that shared a busy machine with the command. The graph had 1,000,000 subscribers and 9,468,440 edges. The command had a heap of 200 MB.

| Table | CSV | Parquet |
|---|--:|--:|
| subscribers | 5.2 s, 18 MB | 6.3 s, 3.5 MB |
| edges | 11.5 s, 227 MB | 13.5 s, 21 MB |

Every subscriber's row equalled that of `tercet count --per-vertex` on the input. Pages are fetched one after another, and neither other sizes nor the effect on ingest was measured.

Hardwood, which reads Parquet, cannot write it. Apache's writer needs Hadoop, so we use it through parquet-floor, which stands in for those few classes. The test of the command reads one's output with the other.

The first scan of edges never ended: it asked a log for the epoch before its first, and got an empty page and the same position each time. The simulated test showed it as an export that ran out of history.

## Side by side

`bin/time-calls` showed that the slowest calls wait for one distant page after another. In two runs of `7b4ed316`, Python looked 100,000 numbers up in 11.7 and 11.9 s, 44,188 triangles took 9.3 and 9.5 s, and 9.5M edges 20.5 and 20.8 s.
A third run failed while it filled its topic. The export of subscribers by then read twelve shares at once, and took 2.2 and 2.3 s for 1.5M rows. Python now asks eight questions at once, and takes 2.1 s.
Triangles and edges still come page by page. A share of edges that has ended would have to follow T until the others end, as a backup's drafts do.
