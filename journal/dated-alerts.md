# Alerts by the dates of calls

**Problem.** At 100,000 new edges a second, a scan could date an edge for 40 s. It found no ring that took an hour, and none of twelve that took a day even on light traffic. Of 40 new households 25 raised an alert, and a daily file made a team look sudden.
Edges now [have dates](entries.md), which settles how to *judge* a group. The harder question is how to *notice* one.

All traffic here is synthetic. Figures marked (M) were measured, and the others are computed for the customer's graph: 220 contacts a subscriber, of which 19 are new each day.

## Clues

A member of a ring of 8 that takes a day closes 21 triangles, among a hundred or more of its own. No ranking of counts shows that. What is rare is an edge whose triangles are *all* young: a side is under a day old with a chance of 9%.

| | Option | Cost | Outcome |
|--:|---|---|---|
| 1 | Surge windows of an hour and a day | A day of the tallies' logs | Finds only rings of fresh numbers |
| 2 | Keep a day's edges at the scanning node | 8.6 billion edges. A sample must keep half of them to keep a ring | Not built |
| 3 | Date both sides of every triangle that closes | Some 100,000s of remote look-ups a second | Not built |
| 4 | Send a bit with each neighbour in a shipped row, and credit young triangles to the tallies | New formats for rows, credits and tallies, and every shipped row's dates decoded | Not built. It would survive any crash, and add up across duties |
| 5 | **Look at the dates in the one row that the intersection has just read** | One more look at a cached page, for about one new edge in three | Chosen |

That row has the dates of its larger neighbours only, so the pass sees one side of some triangles. `ClueFinder` adds up the digits in the odds against their ages, less one for each old side. An edge with a positive sum is a `Clue`.
Each node keeps its strongest few thousand in memory. A scan dates the other sides of 2,000 of them, at up to 13 look-ups each, and reads the contacts of the ends of the best 100. What is left over waits, which is what gets a large file through.
A node earns one look for 32 records, so a young graph, in which every edge is a clue, costs no more.

A ring's last edges may happen to give no clue. So a group that is short of the bar is looked at again, after 45 s or a third of its age.
Surges stay as a second source, with 200 suspects in place of 500. They survive the crash of every node, add up across duties, and serve the watch-list.

## Judging a group

| Rule | What it is against |
|---|---|
| [Surprise](alert-ranking.md), by a pace that is taken from the dates of a sample of edges | A young network, or a bulk load |
| 8 new links within two minutes, and 4 more for each tenfold of time | Households |
| 60% of its pairs linked, or 74% from twenty minutes on | Classes and chats |
| It is not the corner of a larger group whose other members call each other | Classes, and the fragments of a ring |
| At most half of the members knew another, or shared a friend with one, beyond chance | Teams, classes and chats |

Surprise alone cannot do it: five people in ten minutes have 28 digits, and a ring of eight in a day has 21. Look-alikes are gone, because they depended on which groups a scan happened to see together, and so on how the records came.
The pace by stamps had to go for the same reason: history that was loaded at noon would have made every ring from 11:30 to 12:30 look ordinary. Stamps still narrow it to seconds for calls that come at once.

In a test's small network anybody shares a friend with anybody, and in a real one hardly ever. So each shared friend gets the number of such friends that chance would give, and Benjamini and Hochberg's rule picks those that count.

## Tuning

`Trial`, in the tests of `alerts`, takes a generator, its people, their contacts, two seeds, and ways to run such as `0/2.5 86400/0`. `Province` was used for tuning. It has twelve innocent groups for each ring, and a quarter of them are strangers.
A second alert about a ring counts as false.

| Step (M) | People, contacts | Rings found | Alerts that are true |
|---|---|--:|--:|
| First version: 60% linked at any speed; acquainted if a third of the *links* have a shared friend | 30,000, 40 | 30 of 30 | 45% |
| 74% for slow groups; acquainted by *members* | The same | 30 of 30 | 60% |
| The same, with only clues above 3 | 90,000, 200 | 79 of 90, and 20 of the 30 quick ones | 62% |
| Above 4.5 | The same | 61 of 90 | 63% |
| Old links count as acquaintance; one very young triangle gives a clue; 60% for quick groups; a stricter rule for corners | 40,000, 60 | 73 of 80, and 26 of the 28 quick ones | 71% |

## The generator that was held back

`Country` was written before the detector, and first run once the rules were settled. The same model wrote both generators, so they share its idea of an innocent group.

| `country 60000 100 101 102` (M) | Of 5 or 6, in a minute | Of 8 to 20, in an hour | In a day | Alerts that are true |
|---|--:|--:|--:|--:|
| The goal | 80% | 90% | 75% | 67% |
| Live, with no surges, and only clues above 2.5 | 42 of 48 | 34 of 34 | 38 of 38 | 114 of 153, 75% |
| A file a day, read at 100,000 new edges a second | 43 of 48 | 34 of 34 | 38 of 38 | 115 of 154, 75% |

No ring raised a second alert. Of the 39 false ones in the live run, 30 were teams, chats and households whose members had never met. Of 1,083 groups with a common past 9 raised one, and of 360 classes none.

**The alerts are nearly the same by file, and not exactly:** 145 of the 154 had just the members of a live one. A live scan also sees a group halfway, and may pass it then.

**What this does not show.** The population is 15,000 times too small, so the live row stands in for the real rate by leaving out all surges and weak clues. It does not apply a scan's limit on reads. Scaled up, this mix has about ten rings and over a hundred innocent groups a second.
It then gives 3,600 clues a scan where 2,000 are checked, and reads 4 million contacts where a scan has room for about 200,000. So the live figures hold up to about a twentieth of that mix, which is still some 40,000 rings a day. Beyond it the least promising groups are dropped.
[The scans have since been redesigned](scans-at-the-real-rate.md), and that page has the present figures. The file's row has the real limits, but only for some seconds, after which the waiting clues drain.

Precision depends on the mix. A third of the chats of strangers, and a sixth of their teams, raise an alert. A carrier that has many more of those than rings will see mostly false ones.

## On real processes

Five sites of one node took a backfill of 151,000 calls, and then one shuffled file of a day with 22,500 (M, once). It had 30 rings, ten of each speed, and half of them across three regions. It also had 40 households, and 40 teams and 40 classes with one old contact in common.
Fifteen seconds after the file there were 30 alerts, one for each ring. No run with planted slow rings was made at 2M records/s.

## What it costs

`bin/suite paced` sends 2M records/s to a young graph. `be21f5a1` took turns on 32 cores with a copy of itself that has neither scans nor clues (M).

| | µs a record | Processor seconds of the whole run | WAN bytes a record |
|---|--:|--:|--:|
| Without | 8.1, 7.1, 7.6 | 1,609, 1,508, 1,570 | 9.0 |
| With | 8.1, 8.2, 7.9 | 1,603, 1,630, 1,597 | 9.2 |

The medians differ by 6.6%, and the runs without differ among themselves by 14%. **So the limit of 5% is not shown to hold.** Dates themselves are in both builds, and `settled`, whose rows are longer, was not timed.

## One ring, one message

24 rings of 20 that form in random order raised [34 to 44 alerts](bugs/one-ring-raised-several-alerts.md). Those that take ten minutes raised 28 with the first rule for corners (M), and `DetectorTest` now holds both speeds to 26 at most.

Growth, mergers, verdicts and reopening get a position from a counter in the manifest, and each alert keeps its last 20. So there is no second log to erase numbers from. Positions go on from the ids, so the places that an older release had saved for the webhook and in Kafka are still right.

## A backfill

A date is now twice the minute, plus one for a live call. That costs one bit while the edge keeps its minute. It replaces 437 lines, a document in the registry and up to 512 MB of scratch files, and a backfill no longer needs a quorum or a node that stays up.
Stored early stages went too. A faded date is not live, so a file that comes two days late raises nothing. Keeping the bit would cost one for every edge, and a whole day's calls would share one time anyway. Backups do not keep it.

## Wrong guesses

- Without look-alikes, only 42% of the alerts on `Town` were true (M). Numbers with 1,000 new contacts in a small town form dense groups by chance. One more digit for each member made it 96%. It is now as many as the member has recent links to choose from, which costs a lone ring nothing.
- We sampled equally many edges of each duty. 120 rings in an otherwise empty region then made half of the network look new, and a test in the browser did not get its alerts. All duties are now cut at the same hash.
- We wanted two triangles for a clue. A ring of five has only a few such edges, and a third of the quick rings were missed.
