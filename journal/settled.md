# A settled graph of any size, checked while edges depart

## The problem

Every run beyond memory had used `aged`: a circle in which everybody knew the 100 neighbours on either side. It had no hubs, no outside numbers and no ages, and retention was never on. Its files took 32.5 bytes an edge,
where an irregular graph takes about 49. Under retention most changes are new ages, and `aged` had none. So the store was being tuned to a graph that no customer has.

The replacement had to be written straight to disk at 100 billion edges, by each node alone, and still be recounted exactly. A recount that holds the graph, or even the run's changes, does not fit: twenty minutes at 2M records/s change 240 million edges.

## The graph: a lift

`BaseGraph` draws 20,000 people with log-normal degrees, in circles and with strangers, and 10,000 outside numbers and 100 hubs. `Lift` gives each vertex k copies. An edge with the shift s joins copy i of one end to copy i + s of the other,
so a triangle survives if its shifts add up to zero. Edges in circles have no shift. The others have a random one, and tie the copies together. A hub has one copy, and up to 5 million contacts.
Numbers are a permutation of each prefix's range, so the store cannot see the copies. Every row and every count at the start follows from the base, which takes a second or two to draw.

| With `--subscribers` | Edges | Window at 2M records/s |
|---|--:|--:|
| 900M | 99,986,085,000 | 86.8 days |
| 900M and `--density 3` | 30,017,835,000 | 26.1 days |
| 2M, as in `bin/suite` | 223,616,300 | 4.7 hours |

About 18% of the records cross homes. A quarter of the repeats echo an earlier record, at a distance of up to 2^24 records, and the rest go by 1/rank. The sites send 1.3 down to 0.7 times the mean, though their homes are of one size.

## Departures

The customer's figures disagree: one new edge in 20 records at 2M/s makes 780 billion edges in 90 days, and not 100 billion. We keep the 100 billion, the rate and the 5%. A quarter of the graph must then leave in each *period*, which is retention's slack of three days.

A smaller graph keeps that quarter, and gets a shorter window. So a record costs about as many changes of age, and as many departures, at every size and rate. The sweep is the exception: it has fewer laps in a short period, and reads 1.8 edges a record at 224 million edges and 2M/s, against 6 at the real size.

| Option | Why, or why not |
|---|---|
| Keep 90 days at every size | The sweep visits each edge once in three days. At 224 million edges, at most 860 could leave in a second, against 100,000 that arrive |
| Let the traffic decide who departs | Whether an edge has been renewed depends on every record so far, so the check would have to keep them all |
| Draw new edges at random, and replay them in the check | The first prototype did, without departures. Its memory grows with the run, and it runs on one thread |
| **Give every edge of the base a fate** | Chosen |

An *active* edge is repeated, and has the age that this traffic would have left. A *silent* one is overdue at the founding, is never called, and leaves at its first visit. A *coming* one arrives with one record, whose place in the stream is a permutation that can be undone.
So the stamp at which any edge arrives or departs is a function of its name, the batches' stamps and the published timetable. `SettledCounts` goes through the edges that change, on all cores, and each finds its own triangles in the base.
It keeps no graph, and shares no code with the counting. `SettledTest` compares it with a naive graph at every stamp, and `PreloadTest` with real nodes.

**What it does not do.** No edge is renewed just before it would leave, and no new edge is called again. Surges are not checked. The silent and the coming edges last for one period, which is five records for each edge of the graph. After that the load only repeats.
Subscribers' totals at the founding come from the same formula as the check's, so a run shows that their *changes* are right. Only the test shows that the formula matches the rows.

## Deltas that have long been filling

At the real size, empty deltas would take 40 minutes to reach their first rewrite, and all would reach it together. So each shard's file is dated a few epochs early, and has an older age for a random share of its entries, from none to 2.5%.
The change log renews those, and a node replays it as after any restart. These changes are all ages, where a real delta has arrivals and departures too. The baseline's patch lacks this, and the suite does not need it: its deltas are full within the warm-up.

## What went wrong

- **Only a tenth of the departures came.** With the two parts of a local cluster, a part was large enough for `Pacer` to change the timetable at the start. The new period was as long as the old, so we first suspected the pacer's estimate of work, wrongly.
  But an age is known only to within a period, so after any change an overdue edge still waits for its old visit, and then for its new one. Departures then start from zero, and take a period to recover. The suite now founds four parts, as a deployed cluster of two nodes a site has, and prints `pace changes`.
- **The pacer charged everything to departures.** Its cost for an entry was a leader's whole time, lookups of repeats included, over the entries that came or went. So a saturated cluster with as many departures as arrivals seemed to spend half of its time on them, which is where pacing begins.
  The pace did change in one of two runs at 2.3M records/s, presumably for that reason, and the departures halved. At a carrier, one busy hour could have stretched retention's slack. The cost now leaves out the time in which records are sifted and ages renewed.
- **One virtual disk cannot carry ten nodes.** The baseline took 0.06M records/s on it, and 0.78M/s with its files in memory.
- **800M records of `carrier` filled a disk of 80 GB**, at about 200 bytes an edge with the logs. The suite now sends 450M, and stops before a disk is full.

## The driver was limiting warm

Without a rate, the driver kept 24 batches of 50,000 records in flight at each site. An acknowledgement takes over a second at that load, so a site could send little more than 1M records/s. We knew because the cluster refused nothing, and 14 of 32 cores had no node on them.

| `7af7dd32` on 32 cores, one run each | M records/s | Refusals | Nodes' cores | Driver's cores |
|---|--:|--:|--:|--:|
| 24 batches in flight | 7.65 | 0 | 18.4 | 2.3 |
| 128, with `--offer 30M` | 9.66 | 3,457 | 22.0 | 3.0 |

So every earlier peak of `warm` is too low, the first version's included. A fixed 128 would make an overloaded cluster refuse 32M records a second at each site. `InFlight` therefore grows from 24 to 256 while nothing is refused, and shrinks again when something is.
