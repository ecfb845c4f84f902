# Reading the graph as it was

## The problem

Triangles, contacts, the edges among a ring's suspects and an export are all asked at T, or up to 15 minutes before it. The shards are always ahead of that: by half a second normally, and by
hours while a site is away. Edges also depart now, so the old way, which listed the present and struck out what was too new, would miss some. A row may have 5M neighbours, sliced over all parts. And the
shards belong to a leader that has 100 ms for each epoch.

## What we chose

**Copy a little, and move the copy.** A reader takes an `Excerpt` while it holds the part's lock: a stretch of one row, or those of some candidates that are in it. It then lets go, and flips every logged
change between the shard's position and its own epoch. An arrival and a departure are the same flip, so the order does not matter, and neither does the direction: a leader that has rewound answers for later
epochs too. The list of hubs is a row like any other, so the same step says whether a subscriber was sliced at that epoch.

**Stay out of the leader's way.** A follower is asked before a leader at the same site. A turn at the lock is 64 rows, or one stretch of a long row, and only one reader of a part queues for it at a time.

**Fetch the sparser row.** To intersect two rows, the search fetches a window of the one that gets further with the same number of entries, and looks those up in the other. So a subscriber who knows a hub never
reads the hub's row, and a hub's listing reads its row a window at a time.

**One WAN call for each duty.** The node that has the subscriber's row asks the other parts within its site. Surges, batches of subscribers and suspects are gathered in the same way, so 320 parts cost five calls between sites, not 320.

## A long way back

| Option | Outcome |
|---|---|
| Scan the log for each read, sharing scans between readers | Built first. A page needs up to six reads in a row, and each grows with the outage. It [failed in the simulation](bugs/listing-at-a-frozen-t.md). |
| Keep a follower standing at T | Not built. A shadow site has only a leader, and that is where the questions go when the home site is away. |
| Filters that skip stretches of the log | Not built. A few hundred neighbours touch nearly every stretch. |
| Sort the log by row, when somebody goes far back | Chosen. `ChangeIndex` takes 16 bytes of scratch file for each change, and drops them two to four minutes after the last reader. |

## Measured

Three sites of two nodes on one machine, at a load average of 95 to 125 on 32 cores, taking `carrier` at 60,000 records a second, of which 40,000 went on during the cut. A hub at the third site had 5M contacts and 500,000 triangles. Then that site was cut off for 220 s.
This is one run, and the times include the round trip to the quorum. The 2,000 triangles listed in each column were the right ones.

| Median and worst, in ms | All up | T frozen 220 s ago | Healed |
|---|---|---|---|
| 100 of the hub's triangles | 695, 3,542 | 462, 1,449 | 261, 552 |
| 1,000 of its contacts | 201, 384 | 169, 197 | 159, 200 |
| The triangles of its neighbours, 40 analysts at once | 861, 1,159 | 533, 684 | 426, 589 |
| 100 triangles of those who surged, 40 at once | 543, 712 | 479, 814 | 434, 605 |
| Surges | 107, 198 | 103, 127 | 96, 110 |
| Rings, of three searches | 723, 1,127 | 107, 1,155 | 324, 333 |

The first column also includes compiling the code, and rings at a frozen T are searched only once. After this run, a hub's step was cut from five calls in a row to two. Nothing was measured at the full rate, or after an outage of hours.

## What it does badly

- The first reader after a long outage sorts the whole stretch, and may time out. The work goes on, and serves the next.
- A page of a hub whose neighbours close nothing may be short or empty. Only a missing cursor means the end.
