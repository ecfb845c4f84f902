# Ranking alerts by surprise

[`/v1/rings`](rings.md) ranks by triangles closed. On busy traffic 15% of its top rows were true, because a circle of friends closes more triangles than a
ring of five, and 1,200 one-off contacts hid a ring of twelve. What sets a ring apart is that its edges come together in time.

This page is about the scans that went by stamps. [They now go by dates](dated-alerts.md), and look-alikes are gone.

## The method

1. **Suspects.** Every 5 s, the top 10,000 surgers of the last 10 s are ranked against their own past, by both triangles and contacts gained. The best 500 have their contacts read.
2. **Groups** grow from each new edge, and only links inside a group count.
3. **Surprise** is the improbability of the group's bursts if its edges arrived at the pace of the whole network (`Surprise`). The pace is measured, so a young
   network or a bulk load is not sudden. Bursts add up, which finds rings built in stages.
4. **Look-alikes.** A family that moves in is as sudden as a small ring, and no rule can tell them apart. So surprise is halved for 20 similar groups in five minutes.

## The trial

`Trial`, in the module's tests, runs the detector on a graph in memory for 15 minutes of traffic, with a ring of 3 to 16 every 4 or 5 s. An alert is true if it and a
ring share half of their union, and a second alert about a ring is false. Recall is of rings of 5 to 16. Each row is one seed.

- `Town` was used for tuning, on seeds 1 to 5. It has households, circles, hubs, families that move in, parties, and rings that are incomplete, staged or have 1,000 one-off contacts each.
- `City` was written afterwards, and works differently: friends of friends, a pace that varies fourfold, telemarketers, new teams, lumpy batches, and rings that drip in, recruit or merge.

**The first look at `City`**, with the detector as tuned on `Town` alone:

| People, age of the network (seed) | Recall | Precision |
|---|--:|--:|
| 100,000, 15 min (101) | 94.3% | 81.6% |
| 100,000, 5.5 h (102) | 94.2% | 81.0% |
| 20,000, 15 min (1) | **75.4%** | 78.4% |

The small city missed the goal of 90%. There, each number with 1,000 one-off contacts knows a twentieth of everybody, and the search ran out of steps among such numbers.
We then let only a somewhat surprising edge start a group, and lowered the bar by two digits. So for the figures below the seeds are new, but `City` is no longer unseen.

| Generator, people, age (seed) | Recall | Precision | Of 3 | Of 4 | Of 5 | Of 6 | Of 7 or more |
|---|--:|--:|--:|--:|--:|--:|--:|
| `Town`, 100,000, empty (201) | 95.1% | 81.9% | 0/10 | 5/14 | 5/7 | 10/14 | 120/121 |
| `Town`, 100,000, 15 min (202) | 95.0% | 77.2% | 0/16 | 7/11 | 4/7 | 5/7 | 123/125 |
| `Town`, 100,000, 5.5 h (203) | 98.6% | 80.0% | 0/12 | 16/16 | 16/17 | 6/7 | 114/114 |
| `City`, 100,000, empty (201) | 92.2% | 76.3% | 0/16 | 0/14 | 3/7 | 6/9 | 110/113 |
| `City`, 100,000, 15 min (202) | 95.1% | 83.0% | 0/6 | 2/11 | 9/15 | 13/13 | 113/114 |
| `City`, 100,000, 5.5 h (203) | 98.6% | 74.9% | 0/9 | 5/10 | 12/13 | 11/12 | 115/115 |
| `City`, 20,000, 15 min (204) | **86.3%** | 71.9% | 0/17 | 2/11 | 3/14 | 7/8 | 103/109 |

Precision depends on how often rings are planted. There were about 2 to 3 false alerts a minute, however many true ones. One closed triangle is too common to follow up, so rings of 3 need a watched member.

**On a real cluster**, five sites of one node took `tercet load --rate 100k --seconds 120 --records 24M`, which was not used for tuning either. Every 2 s a ring of 3 to 16 existing
subscribers was sent in two batches, some with a fifth of their edges missing. Alerts had 36 of the 36 rings of 5 or more, 1 of 3 of four, and none of three. The six other alerts had the shape
of the workload's own rings, 13 to 16 newcomers. The webhook had them 7 to 17 s after their last edge.

## What it costs

| Run, on five nodes | Scans | Busy cores | Record to answer, p99 | WAN bytes a record |
|---|---|--:|--:|--:|
| The one above, both at the same time | off | 4.31 | 981 ms | 13.3 |
| | on | 4.56 | 983 ms | 14.7 |
| The same, on the graph in files | off | 5.15 | 1,057 ms | 17.0 |
| | on | 5.43 | 1,128 ms | 19.5 |
| `benchmark --rate 300k --seconds 60 --records 2G`, twice each | off | 6.9, 6.3 | 1,106, 1,711 ms | 9.8, 10.0 |
| | on | 6.6, 6.9 | 2,040, 1,153 ms | 9.9, 9.8 |

The machine had a load average of 65 to 180 on 32 cores, so the last pair shows only noise. Its graph also has few triangles. A scan's size is bounded, and came to about 140 kB/s between
sites in the first pair and 250 kB/s in the second, which found the same rings. The other runs were on the graph in memory. Nothing was measured above 300,000 records/s.

## Wrong guesses

- We began with 2,000 surgers, and recall was 85%. Lowering the bar gained almost nothing, because the missed rings were never looked at. With 10,000 it was 91.5%, and ranking by contacts gained as well made it 93.8%.
  The same limit will come back on a busier network. Tallies that rank by a number's own past would lift it.
- Dropping surgers with one triangle, to save look-ups, hid triangles round a watched number. Its recent contacts are now read too.
