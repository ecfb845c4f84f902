# Credits in bulk, and a log of any length

## The problem

Two things on a tally's way still grew on the heap with something that no admission bounds.

- **An epoch's credits.** [One edge between two hubs](bugs/edge-between-two-hubs.md) credits every common contact. Those rows were one array at each of a dozen stops: the strand, the shares, the sum, the feed's buffers, the tally's sorter, its entry, and the copy for its twin. Together that was about 30 bytes a contact. A node that ran out of heap did so again at every start.
- **The headers of a tally's log.** While T is frozen, each epoch adds 200 bytes. So a tally stopped 150,000 entries ahead of T, and [a later retirement had the rest to work off](bugs/late-retirement-is-slow.md).

Neither is on the usual path, so the aim was a bound that costs that path nothing. Speed was not an aim.

## The options for credits

All but the last were compared by reasoning.

| Option | Why not, or why |
|---|---|
| Make fewer copies | It would reach perhaps 6 bytes a contact. The heap would still follow the graph |
| Send the pieces with the following epochs | Feeds and entries would stay small with no new code. But T would have to skip those epochs, and `at` could not be answered in them, which weakens promise 16 |
| A cursor that is finer than an epoch | Every rule that judges a feed's lag, and every place that finds an entry by its epoch, would change |
| Several rounds of shares, each for a range of subscribers | It bounds the exchange, and nothing after it |
| Leave the intersection until after the pass, and stream it | It covers one edge. A thousand pairs of smaller hubs in one batch credit as many |
| **A file beside the feed, and a note in it** | Chosen. Nothing else in the feeds or the exchange changes |

## The design

1. `CreditOverflow` sums a half-epoch's rows once there may be over 4,194,304. If there really are that many subscribers, all rows go to a file, in pieces of 32,768 by tally and shard. The totals take the usual way.
2. The part's shares get a note of 21 bytes, with a fingerprint of the rows. The sums pass it on, so every tally sees it. Followers copy the file before they log the item.
3. A tally streams its pieces from the nearest replica of the part that found them. It sums one shard at a time off the heap, makes the same block as it would have in memory, and collects the blocks in a file. Only then does the table change, by the code that appends another replica's entry.
4. An entry of over 4 MB is read a block at a time everywhere, and goes between replicas in pieces.

**All replicas must decide alike,** since a tally may read the note from one and the file from another. Whether a strand overflowed depends on threads, so that could not be the test. The number of distinct subscribers depends only on the lanes, and a partial sum that exceeds the limit proves that the whole does.
For the same reason, a dense group with billions of triangles among few subscribers never touches the disk.

## The headers

Pages of 1,200 headers leave the heap once 16 newer ones exist. They go to the tally's own memory, which spills to scratch files. The limit on entries is gone.
From 256 files on, a log's file ends only when it is full, since each stays open.

| Other option | Why not |
|---|---|
| Read old headers from the log | They are used inside a task's turn, where the disk must not be waited for, and the scrub checks the log against them |
| Pack them on the heap | The digest and the sixteen lengths leave about 40 bytes, so it only moves the limit |

## Measured

`experiments/failover/two_hubs.py` ran three sites of one node, with one part and the least heap that a node accepts, 352 MB. Two numbers got **30 million common contacts**, all in one region, and were then joined.
The edge was counted after 34 s, on four cores that the three nodes shared with other work. The count was 30,000,000, all 500 sampled contacts were right, and no node ended. That is one run. The old code was not run again: it had counted 6 million with 256 MB, and 16 million with 512 MB.

## What failed

- **Gossip halted the node** when a spilled page of headers was damaged, since a report's fingerprints had never been able to fail. Three of the first twelve seeds of upkeep found that.
- **A reader that came too early deleted the file.** A replica that lacked it took the path for damage, and its deletion raced with the file's arrival. A tester saw 51 needless restarts of parts on real processes, with a limit of 200 subscribers. The simulation had passed.
- The same run sent several large entries as bare headers in one message. The code had assumed that a large entry is larger than a message, which only the shipped values ensure.
- The first pages had a lock, so that they could be freed. Protocol code may have none, so their memory is now used again and never freed, and a reader checks afterwards that the page was not given up.

## What is left

- A block has a sixteenth of one tally's rows, at about 5 bytes each, and is on the heap whole. That is 10 MB for 30 million contacts in one tally. An entry cannot pass 2 GB, which is about 400 million contacts in one tally.
- Each of a tally's four replicas fetches its rows by itself, so they may cross a link twice.
- The simulation's graphs are too small to reach even the cramped limit of 1,500 subscribers. 22 seeds were run once with a limit of 40, and passed. `TwoHubsTest` and `StoreTest` hold the path in every build.
- The memory of shelved headers is kept until the node restarts. A week of outage leaves about 140 MB for each tally.
- A retirement after a real night was not run. `LateRetirementTest` has ten minutes, with pages of two headers.
