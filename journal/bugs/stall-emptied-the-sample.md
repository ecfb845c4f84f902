# A short stall raised false alerts by the hundred

Ordinary circles of eight raised over a hundred alerts at once, with scores near 70. Each said that the rest of the network had gained "under 0.1%" of its links, although all of it was renewed every minute.

**Found by** [the checks of the promises](../promise-checks.md), once, with 35 alerts and no cause. A tester then read the cause in the code, and showed it on real processes by stopping one node for 0.6 s again and again.

**Cause.** A part's scan stops after half a second. If it has just finished a shard, it says to go on from the next shard at key 0. The sample of the network's pace cut all duties at the least key and ignored the shard, so it dropped every edge. `Pace` then took the empty sample for a network in which nothing had begun.

**Fix.** Missing evidence is no longer an answer, in three places.

- `EdgeSample` cuts the duties by shard and key. While it has fewer than 100 links it reads on, for up to eight pages, and skips the rest of a long row. So a hub at the start of a part cannot make up the whole sample either.
- If the sample is still empty, `Pace` counts everything that has arrived since a burst began as growth.
- A node that did not answer when it was asked for its clues was asked only for later ones, and then dropped the others. It is now asked for the same span again. We found this by reading the other scans, and did not see it hide a ring.

Exports, lists of triangles and the search of lowered dates already carried a place to go on from.

| Option that was not taken | Why |
|---|---|
| Fail the scan if the sample is far smaller than the graph | A star, or a graph of a few dense rows, has a small sample for good. No ring would ever be found there |
| Keep the last pace | A node that has just taken the scans over has none, and that is when nodes stall |
| Go on into the other parts | A tiny graph would take a round trip between sites for each part, at every scan |

**Tests.** `PartialReadsTest`.

**Cost.** Up to seven more round trips for a sample, only after a stall or a long row.
