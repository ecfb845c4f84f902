# Catching up after a site's outage

*This page describes catching up with the graph in memory, which has been removed. [Leaders](leaders.md) and [replicas](replicas.md) describe today's.*

A site is down for 10 minutes at 2M records/s, and crashes again while replaying. T must be fresh within 5 minutes of its
return. Our first design let everything wait, and then replay. That took [exactly 300 s](bottlenecks.md).

## The runs

Twenty machines of 3 cores, `carrier`, 40 analysts, one driver a site ([commands](first-performance.md#to-reproduce)).
The site loses power, is started, loses power 30 to 35 s later, and is started again after 5 s. Times count from the
**first** start, and its JVMs are cold both times. Its driver keeps what it could not send, and offers that as fast as it is let.
Each row is one run.

| | Code | Down | T's speed through the outage's epochs | T within 15 s after | WAN bytes a record |
|---|---|---|---|---|--:|
| 1 | As it was | Oregon, 200 s | 1 to 5 times the clock's | about 170 s (42 s old at 160, fresh at 178) | 14.0 |
| 2 | Gateways keep their windows | Oregon, 200 s | 2 to 5 | **not seen**: 20 s old at 197 s | not measured |
| 3 | The others count on; first sights | Oregon, 200 s | 6 to 10 | 113 s | 10.0 |
| 4 | The same | Oslo, 600 s | 3 to 6 | **about 425 s: failed** (127 s old at 300) | 9.4 |
| 5 | Also snapshots, and the new admission (`5cd1ce7`) | Oslo, 600 s | 4 to 6.5 | **364 s: failed** (54 s old at 300) | 9.1 |
| 6 | The same, with the cap halved | Oslo, 200 s | about 8 | 91 s | not measured |
| 7 | A lane's cap is its share of the site's (`2705123`) | Oslo, 867 s | about 5 | 264 s | not measured |
| 8 | The same | Oslo, 643 s | not measured | **207 s** | not measured |

Runs 1 to 3 and 6 were not checked by `tercet verify`. In runs 4 and 5 it recounted the watched subscribers at every answered T, and all 110,766 and 102,179
counts were right; 24,508 and 23,185 other counts, the global ones among them, were not recounted. Runs 4 and 5 ended with 978,378,511 edges and
1,054,517,922 triangles, as did the earlier run on the same stream. Their load ended about 305 s after the return, but for
Oslo's backlog. In run 5 the other four sites were never refused; in runs 3 and 4 each was, about 1,150 and 320 times.
The earlier run's site was not Oslo as far as we can tell, so its 300 s cannot be set against these two.

## What the limit was

**Processors, at every site at once.** We had guessed at small steps, or cores waiting on one another. But the busy
machines were 85 to 93% busy, and at Oslo about 70% of Java's samples were in the kernel, most of all in its cache misses.
Oslo, which has the largest share, could count about 3.4 times as fast as the clock. Ten minutes at that speed take
250 s before anything is lost to restarts. No tuning would have given slack.

**Waste on the WAN** was real ([the bug](bugs/gateway-fetched-again.md)), but run 2 showed that it was not the limit.

**The 20 s "stall"** of the earlier run was none. T kept moving, at three quarters of the clock's speed, and admission refuses
everybody once T has not *gained* for 6 s. Run 1 had the same for a few seconds, with the WAN at its peak; so we put the slow
spell down to the gateways, without proof.

## What we changed

*The others count on.* They were idle for ten minutes only because a deduplicator needs every lane's seal. Now the absent site's
partner takes its lanes over after 12 s without news, and seals empty epochs. That is what a retirement already did, and it
is safe for the same reason: fencing one copy ends a log. The stand-in takes no batches and answers no look-ups. T stays
frozen, as promised, because the absent site's parts do. No tally can move without that site's credits, so the others' go to
disk (`CreditLog`). They are never synced for their own sake, nor read after a restart.

*The returning site reads first sights.* In run 2 it was itself the limit, though it had no records of its own in those
epochs: every node fetched and sifted the whole of its partners' lanes, for classes that it only keeps. The others have now
sifted those already. Their first-seen logs have half the records, and a slice needs only the log of its own index, so a
quarter of the bytes. A deduplicator takes that way whenever logs with all its classes are 25 s ahead of it.

The price: the others' graphs run ahead of T, so a listing at the frozen T has more log to look through (not measured); and
each slice needs disk for its credits, up to `backlog_mb`.

Not tried: letting replicas share the work while T is far behind, one sifting and tallying and the other closing. The profile
promises 1.25 to 1.7 times, for a second way of working that only an outage would exercise.

## The cap

**The limit was missed when Oslo, the busiest site, was the one that was down.** In run 5 the restarts took 65 s, of which T moved in
about 15, and T reached the moment of the return after 163 s. From there it moved at only 1.3 to 2.4 times the clock. Those
epochs hold Oslo's own backlog: the cap on a lane's rate let *each* of a site's two lanes take 1.25 times the *site's* rate, so Oslo took
1M records/s where it usually takes 0.4M, and had to count them all before T could be fresh.

Run 6 tried the cure, without changing code: configured with half its true `records_per_s`, a site's two lanes together get 1.25
times its real rate. T then went through the epochs after the return at about 2.9 times the clock, and stayed within 6 s once
the backlog was let in at 1M/s. Nobody else was refused. Those speeds would make about 200 s of a ten-minute outage, but that is
**extrapolated** from a smaller graph. The cap now divides the site's rate among its lanes.

Run 7, made while [recording histories](evidence.md), was meant to repeat run 5, but Oslo was started late, after 867 s. T was 13.2 s old 264 s after that, and
under 4.5 s old at each 5 s sample of the next 150 s. Oslo took about 460,000 records/s until then, and 1.1 to 2.3M/s afterwards. The others were never refused.
The outage was longer than run 5's, but its end was easier: the stream ran out 39 s after the return, and the other four sites went on at their full rate
with another seed, whose young graph closes fewer triangles. Oslo's backlog was all in 415 s after the return.

Only answers with a T before the return were recounted, from histories cut off there. None of the 73,001 counts that `tercet verify` checked was wrong, and 25,462 were
not checked. It still exited with 1, for its one complaint that Oslo's history was unfinished.

Run 8 kept to one stream. T was 16.4 s old 202 s after the return and 7.8 s old at 207 s, with the other sites at their full rate and never refused.
It then stayed near 3 to 4 s while Oslo's backlog came in at about 1.5M records/s. `tercet verify` passed: all 84,625 counts of watched subscribers were right, and
22,302 other counts were not recounted.
