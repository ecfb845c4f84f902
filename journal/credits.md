# Push credits home, or gather them when asked

**Problem.** A subscriber's triangles close at every site that owns a triple with their home in it, which under the
Halvard plan is all five. Either the credits travel to one tally all the time, or each question travels to five.

Both were built (the second is `experiments/gather-at-query`) and run on 20 separate 3-core machines with the Halvard links:
`carrier`, 2M records/s for 120 s, 40 analysts, the first 30 s left out of the delays. One run each.

| | Push | Gather |
|---|--:|--:|
| WAN bytes a record, all traffic | 8.3 | 8.3 |
| The same as copies | 1.33 | 1.32 |
| Record to answer, p99 | 1,009 ms | 1,025 ms |
| Answer, p50 and p99 | 190, 310 ms | 196, 307 ms |
| Graph and tallies in memory, 122M edges | 7,540 MB | 7,808 MB |
| Sites that a subscriber's count needs | 1 | 5 |
| Exact surges | the best of each tally's best | not built: needs rounds of threshold queries over the WAN |

**Choice.** Push. Gathering saves nothing that we can measure on `carrier`, and while any one site is cut off it can answer
for no subscriber at all, where pushing still answers for four in five.

**Wrong guesses.** We expected credits to be a visible share of the WAN, and gathering to answer more slowly. Neither held.
Most triangles are counted at the home of two or three of their corners, so few credits cross a link; and a default answer
waits for the quorum anyway, which hides the round trip to the farthest site.

**Where it could flip.** Without locality most credits do cross; see the `kronecker` rows of [routing.md](routing.md). We did
not run gathering on that workload.
