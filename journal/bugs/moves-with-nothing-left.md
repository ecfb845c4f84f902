# After a retirement under load, moves showed nothing left and did not end

**Found by** a run on twenty machines at 2M records/s. Eight moves showed `0 B` for 105 s, and status gave no reason. `SlowMoveTest` has the same symptom in the simulation; the run itself was not repeated.

**Cause**, in the simulation. The bytes left counted only shard files, and a young graph is all in its change logs. Those grew about as fast as the throttle let a move copy them, so the first replicas kept their turns.
The new site never had all parts, and so could not compute the epochs from the lanes instead.

**First fix.** A turn ends when the copy is verified, and a copy that restores redundancy keeps its share when T is late. The bytes left include the logs, and status says what each move waits for.

**That was not enough.** The test allows 240 s. One later version missed that, and the next took 209 s. The new site copies 16 parts, whose logs at first grow by about 65 kB/s in all,
while its share of the link is 37 kB/s. It gains ground only as the test's graph fills up and fewer records are new.

| One run of the test each | Redundant after |
|---|--:|
| 40% of the link | 209 s |
| 40%, and a site's only new replica computes as soon as the lanes allow | 170 s |
| 80%, whatever the age of T | 90 s |
| **80% while T is fresh, and 40% when it is late** | 74 s |

**Second fix.** The last row. Computing sooner gained less, and would have changed who leads. A fixed 80% could crowd out live traffic, which the test's links are too wide to show.

**Not solved.** A load that adds to the logs faster than that share, for good, can still keep a move from ending. Status then shows how far behind T each new replica is.

**A failed attempt.** With [a patch](../../experiments/stragglers/README.md), the lanes slow down once a new replica has lost 10 s against the clock. In `alsoIfTheGraphNeverFillsUp` they did so about 40 s into the load, and the move missed the 120 s allowed.
When they slowed after a loss of only 3 s, and at once to a thirty-second, the move ended in time. That was not kept either, since a short hitch of any move could then refuse nearly all batches, with T fresh.

**A bound.** The lanes now [slow down once the second site has lost 15 minutes](../second-site-pace.md), after which it should gain ground at any load. That is far later than the test allows, and was tried only on a model of the site.

**That bound does not hold for this test's move.** It was run once with the brake's times cut to a fifteenth. The brake goes by the archived epoch, and that stood still for all six minutes, since it needs every part complete at two sites. When we looked, after two minutes, three of the sixteen parts were still copying files. A site that stands still is not braked for, so nothing was refused. Such a move ends only when the load falls, or the lanes' disks fill.
Braking whenever the archived epoch has stood still for 15 minutes would stop ingest during every large move that is going well. The sign to go by is that a move's bytes left keep growing, and the reports have those. That was not built.

**Test.** `SlowMoveTest.redundancyReturnsAfterARetirementUnderLoad`. `alsoIfTheGraphNeverFillsUp` is expected to fail. It allows 120 s, and takes 25 s under a light load.
Its first load, 12,000 records/s, lay at the edge: an unrelated change of timing let the move end after 92 s, while the next seed still missed the limit. So the load was doubled, and both seeds miss it.
The test also demands redundancy within 240 s of the load's end, which took 145 s. That bound was first set at 120 s, which the code of its own commit, `b521394b`, missed by over 100 s.
