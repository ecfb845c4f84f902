# Checks of the promises under load

[The promises](../docs/guarantees.md) were listed, and are checked, by testers who did not write the system. The numbers here are those of that list.

A check starts ten nodes as separate processes at the five reference sites. It records every request and reply of producers and analysts while nodes fail under load, recounts the graph, and judges the record.
Its program is not in this repository. `bin/checker` does the same for the main promises.

## The checks

| Commit | Runs | Result |
|---|---|---|
| `789b7753` | 17, at 15,000 to 40,000 records/s. They had kills, pauses, cuts, splits, losses of power, wrong clocks and overloads; empty, old, damaged, full and hanging disks; TLS, a graph beyond memory, retirements, changes of plan, retention, erasures and a restore | No batch was lost, no answer was wrong, and T never went back. Freshness and service were broken, as marked below |
| `5ca52b65` | One, of 9 million records. A lane's leader died beside a restart; a site was retired, and a voter died beside another's restart; then came random faults, two at a time | No batch was lost, and 21,686 answers were exact. T was at most 9.6 s old without an excuse. Promises 32 and 41 were broken, first in the random part, while two of the four remaining voters were out. The later breaches of those two were [looked for again](bugs/gaps-with-a-site-retired.md) on the simulated runtime, without cuts of links, and not found there |
| `01a97901` | Six, at 25,000 records/s, with random faults, TLS, hanging and damaged disks, losses of power, and a change of triples beyond memory. One also had both clients, the command, Kafka, a webhook and tokens | No batch was lost, 118,000 answers were exact, and T never went back. Promise 41 was broken in two ways, both fixed since. Promises 29 and 42 were broken on saturated cores: see [rings](bugs/rings-arrived-stale.md), [replies](bugs/busy-node-replied-late.md) and [a T that is stale again](bugs/fresh-and-stale-again-after-a-stop.md). Overloads, retention, wrong clocks and restores were not tried |
| `004d7faf` to `d2753e8d` | Ten. Seven were at the first commit, with a death at a shadow site, a death beside a restart, lost voters, an overload, wrong clocks, a restore, retention, erasures, random faults and a node that paused again and again. The others had bad disks, stops of all nodes and retention | No batch was lost, over 100,000 answers were exact, and T never went back. The pausing node broke promises 29, 32 and 41, which is [fixed](bugs/stuttering-leader.md). Promise 29 was broken in three more runs, and 41 and 42 in one of them, on busy cores. See [the known issues](../README.md#known-issues) |
| `c041d34e` to `794260c9` | Seven, at 25,000 records/s, with 93 million records. They had kills, pauses, cuts, lost voters, a retirement, resends, large batches, a change of triples, bad disks, stops of all nodes, an overload and random faults | No batch was lost, 125,837 answers were exact, and T never went back. Only promise 29 was broken, once: T was [15.4 s old after a stop of all nodes](bugs/fresh-and-stale-again-after-a-stop.md), on saturated cores. Retention, wrong clocks and restores were not tried |
| `8910f340` | Four, at 25,000 records/s, with 20 million records. They had resends, a retirement, retention, erasures, wrong clocks, a restore, a death beside a restart and lost voters | No promise was broken. 49,801 answers were exact, and T was at most 7.8 s old without an excuse. Overloads, bad disks, stops of all nodes, changes of triples and random faults were not tried |
| `b31f5d3f` | Six, at 25,000 records/s, among them an overload, a change of triples up to its switch, a graph beyond memory and random faults. Their records were not kept | No batch was lost, and 120,915 answers were exact. Promise 29 was broken in three runs, 41 in one and 45 in one. The breach of 41 is [fixed](bugs/receipts-left-at-a-stand-in.md). For the others, see [the known issues](../README.md#known-issues) |
| `1aa3bf9a` | Six, at 25,000 records/s, with 58 million records. They had random faults, lost voters, a death at a shadow site, a death beside a restart, an overload, a retirement, retention, erasures, bad disks, wrong clocks and stops of all nodes | No batch was lost, 101,265 answers were exact, and T never went back. It was at most 14.2 s old without an excuse. Only promise 41 was broken, once: a lane [acknowledged nothing for 15.01 s](bugs/slow-neighbours-fenced-each-other.md) after a stop of all nodes, on saturated cores |
| `1125c34c` | One, of the random faults that had broken promise 41 at `b31f5d3f` | No promise was broken |
| `f7a6685a` | Four, at 25,000 records/s, with 70 million records, on busy cores. They had large batches, a death beside a restart, lost voters, random faults, retention, erasures, a restore, a death at a shadow site and an overload | No promise was broken. 71,003 answers were exact, and T was at most 12.9 s old without an excuse. Stops of all nodes, bad disks, wrong clocks and changes of triples were not tried |
| `980155e9` | Two, with storing replicas and following tallies. One had five sites at 20,000 records/s, with random faults, a death beside a restart, a retirement and lost voters. The other had three sites at 6,000 records/s and [small limits](#small-limits), with retention, erasures, empty and old disks, stops of all nodes and a restore. Both also recounted a table that was kept from the feed of changes, and a service's look-ups | No promise was broken. 40,926 answers were exact, and T was at most 14.9 s old without an excuse, on saturated cores. Overloads, wrong clocks and changes of triples were not tried |
| `e8dd7f06` | One, with three sites at 3,000 records/s, small limits, and shadow sites that copy. It had a death beside a restart, and a site that crashed in its replay | No batch was lost, 5,696 answers were exact, and T never went back. **Promises 29 and 41 were broken**: after two nodes restarted, T was 21 to 46 s old for about three minutes. The six nodes got under two cores, beside other programs. That is the likely cause. Promise 32 was broken too, first while two of the three sites' first nodes restarted and there was no quorum |
| `e8dd7f06` | The same schedule and seed once more, with a share of 32 cores, to tell starvation from a bug | No promise was broken, 4,351 answers were exact, and T was at most 8.5 s old while no site was out. One run makes starvation likely, and does not prove it. Another cluster with copying shadows had stood still for two minutes on the same crowded cores |
| `e49df64d` | One, with three sites at 3,000 records/s, default settings and a new seed. It had faults of disks, and a death beside a restart | No promise was broken, and 4,682 answers were exact |
| `4fa48be3` | One, with three sites at 4,000 records/s, small limits and retention. Four times a busy number was erased, and two sites each lost a node at once. One returned on its own, an empty or an old disk | No promise was broken. 4,323 answers were exact, and T was at most 5.6 s old |
| `4fa48be3` | Two, on [starved cores](#starved-cores), with and without shadow sites that copy | No batch was lost, and 15,964 answers were exact. **Both broke promises 29 and 41**, and the one without copying also 32 and 42 |
| `45f92cee` | One, with three sites at 4,000 records/s, small limits and retention. It had three backups from every machine at once, while a worker or a machine died, then random faults, and a restore | No batch was lost, and 5,840 answers and the restored graph were exact. **Promises 29, 32 and 41 were broken**, by 0.3, 3.1 and 4.3 s. Each first breach came while two of the three voters were dead, paused or out of reach. The later ones were not read |
| `5b6cb09d` | One, with three sites, default settings and admission by one debt. It had floods with batches of a million records, and full lanes during a cut | No promise was broken. 10.8 million records were saved, 5,653 answers were exact, and T was at most 13.7 s old |
| `7b4ed316` | One, with five sites at 3,000 records/s, small limits and random faults. The ten nodes shared four cores, without the optimizing compiler. It was cut short after six minutes, for lack of time | No batch was lost, 5,989 answers were exact, and T never went back. **Promises 29 and 41 were broken**: T was 15 s old before the first fault, and 21 s at most |
| `127c404c` | One, with three sites at 4,000 records/s, default settings and retention, on six cores that the whole test suite was using too. It had two deaths at once with empty and old disks, two stops of all nodes, backups from every machine, a site that crashed in its replay, and a restore | No batch was lost, 13,680 answers and the restored graph were exact, and T never went back. **Promises 29, 32 and 41 were broken**: T was 15.7 s old after a third node's death, and sites went up to 20 s without an answer and 22 s without an acknowledgement, first just after a stop of all nodes. The cores were 98% busy, which is the likely cause |
| `919ae595` | Three, on six cores at 8,000 to 20,000 records/s, with 27 million records. They had a death at a shadow site, narrow links, a finished change of triples, tallies that spill, retention, erased hubs, and lanes and voters under two faults. Two were interrupted near their ends | No batch was lost, and 151,061 answers were exact. Promise 45 was broken once, by [moves that did not end](bugs/moves-with-nothing-left.md) in five minutes on narrow links. Promise 29 was broken once, with T 42.5 s old on cores that were 98% busy. The judge also counted one 410 that the manual allows |
| `c165de35` | Four, at 1,000 to 1,500 records/s plus floods, with ten nodes on four saturated cores. They had a blackout, replays, a restore, flapping links, an overload, deaths at a shadow site, large batches and rolling restarts. Three more, on three sites, undid unsynced writes in 20 losses of power | No batch was lost, and 68,445 answers were exact. **Promises 29, 31 and 42 were broken**, in runs that were not repeated: T was 15.1 s old after the blackout, a reply took 5.9 s, and T was fresh only 37.8 s after a retirement in the overload. [A local answer was older](bugs/local-answer-behind-a-default-one.md) than a default one |
| `978fa6b0` | Two, at 8,000 records/s, each with ten nodes on eleven cores. One had random faults, with the seed 220901, and the other had retention, erasures and repeats | No batch was lost, and 46,970 answers were exact. T was at most 12.0 s old while no site was out. **Promise 41 was broken** in the first, with a longest wait of 17.8 s. In one such gap, a lane's partner site had been killed while a node of its own site was partitioned. A later run of that seed traced it. In the longest gap, every holder of the lane's end was paused or had restarted, which is a stated limit. The gap beside the partition matches [the election that never ended](voter-detours.md) |

### The checks of format 11

Each run had ten nodes on eight cores, without the optimizing compiler, at 4,000 records/s. No run was repeated. **No batch was lost, no answer was wrong, and T never went back.**

| Commit | Faults | Seed | Answers recounted | Cores busy | Oldest T with no site out | Broken |
|---|---|--:|--:|--:|--:|---|
| `c57c60a1` | None | 8101 | 13,162 | 55% | 2.4 s | None |
| `15275196` | A site that is cut off three times in a row, and then random faults, two at a time | 8102 | 30,183 | 56% | 9.3 s | None |
| `16e3f24c` | Random faults, with orderly stops, slow nodes and erased hubs | 8103 | 29,470 | 63% | 13.1 s | 42, by 3 batches |
| `e3c6113f` | ZooKeeper's leader misses two sites, cannot send to them, and cannot hear them, each time beside a dead voter and a slow node. Then random slow nodes, deaths, and partial and one-way partitions | 8104 | 39,515 | 77% | 9.5 s | 42, by 2 batches |
| `c9f6f885` | The partition that left `3cb1708c` without a leader; then retention, erased hubs, a cut, backups and a restore. Tests at idle priority filled the cores | 8106 | 31,488 | 94% | 7.0 s | None, once the judge was mended as below |

**Both breaches of promise 42 have one cause.** The node was stopped for 1.86 s of every 2 s. Two batches got a 503 after 6.0 and 6.7 s, and for others the producer gave up after 7 s. The promise counts from the node's reading of the batch, which such a node does up to 1.86 s late, so it may even have been kept. No node that ran for 15% of the time or more was late.

The check now judges four more things. Each has a corruption in its self-test, which caught all 33.

| Rule | How the record is checked |
|---|---|
| An open alert follows a lowered date within a minute | Earlier calls are sent for edges of every alert. Each reply must show a date that the edge has had since the T that anybody had seen a minute before. `3cb1708c` fails this for all 29 lowered edges of a run without faults |
| An alert's reason fits its dates | If it says that so many links were made within a span, as many of its edges have dates within that span |
| A verdict keeps its evidence | One alert in three is closed before its earlier calls are sent, and later replies must equal the verdict's |
| At one node, a token's local answer is as new as its last default one | In real-time order, across restarts. Promises 33 and 115 are now judged with tokens that ask no default question |

The second rule was wrong at first, and called one reply of seed 8102 a breach. The reason said 49 hours, and the dates lay 51 hours apart, but the older one was shown only to the day. The calls were 48 hours and 20 minutes apart. The rule now allows for that rounding, and the same record was judged again.

The first rule, and the older one for an alert's dates, called 175 edges of seed 8106 a breach. Those had expired, and the earlier calls then brought them back. The alert showed the date of the returned edge, which is its true `first_seen` at that T, beside the stamp of its first arrival. The judge had stopped at an edge's departure.
It now accepts any date that an edge has had if that edge has left, and all 175 were such dates. It still fails the record of `3cb1708c`. The self-test was run again [later](#the-checks-of-racing-twins-and-sketches), and still catches its wrong dates.

These were tried by hand, on three real nodes unless the row says otherwise.

| Trial | Result |
|---|---|
| Six kinds of ring and threshold, each loaded in four orders | All 24 raised one alert, and old friends raised none |
| Four rings of 6 to 16 numbers, while the graph grew from nothing to 924,000 edges | Four alerts, and no other |
| A restore under retention, and a restore of that cluster | Both gave the original's counts at every half second that they cover, while all edges left |
| Tokens of both releases, through an upgrade, `revoke-older` and a restore | No older token survived. After 16 unused operators' tokens, younger ones were revoked too |
| The Kafka source on a real broker: a paused twin across an erasure, kills, lost commits, a deleted group and a reset | Nothing was lost, and the number stayed erased. **But a new group brought it back after an upgrade**, which `4da64a64` mends. After a restore it still does |
| The topic of changes, after two kills of its writer | It equalled the export |
| 43 files for `count`, as pandas, NumPy and NetworkX write them | Two were miscounted in silence, both with pandas' header `0,1`. `c57c60a1` refuses one and warns of the other, which was not tried again |
| Words typed outside the console's box, in Chromium | No alert changed, unless over a second passed between the letters and the word ended in a key and Enter. Undo took a verdict back |
| Five sites with nodes of `3cb1708c` and `e3c6113f`, with cut links and each old voter killed in turn | No running node went 2 s without an answer |
| Five sites that are linked only in a chain | Every site kept answering, but T stood still for the 35 s that it lasted |

A sudden load was not tried by this check.

### The checks of racing twins and sketches

Each run had four cores, no optimizing compiler, and 2,000 to 3,000 records/s. **No batch was lost, no answer was wrong, and T never went back.**
At this load a default build seldom races and sends no sketches. So the *small* builds race from two nodes a site, let shadows stand by from 100 records/s, and write letters from 4 entries. From `672e1b02` they also slice rows from 200 contacts. The nodes' counters show what was in force.

| Commit | Build, sites × nodes | Faults | Seed | Answers recounted | Broken |
|---|---|---|--:|--:|---|
| `4f6c0b59` | Default, 5 × 2 | None | 9301 | 10,619 | None |
| `172bdee0` | Default, 3 × 3 | Slow, paused and killed twins | 9302 | 12,231 | None |
| `4079d7f6` | Default, 3 × 3 | All clocks leap 17 hours under retention; twins | 9303 | 15,687 | 29, 41, 42 and 270, on cores that builds shared; 40 by the scene |
| `4f25cfa1` | Small, 3 × 3 | Retention; twins | 9304 | 12,656 | 29: T was 23.8 s old, on saturated cores |
| `fbc9c5b9` | Small, 3 × 2 | Retention; twins, with 36 races and 5,783 letters compared | 9305 | 10,562 | None |
| `dc006650` | Small, 3 × 3 | Retention; takeovers of lanes; twins | 9306 | 22,957 | 29 (29.8 s) and 41 (16.3 s), on saturated cores |
| `672e1b02` | Small, 3 × 2 | A leap of the clocks; twins; backups | 9307 | 18,767 | 47 by the scene: `backup` refused its own skewed clock |
| `30c602bf` | Default, 5 × 2 | Partial partitions, slow nodes and deaths | 9308 | 29,570 | 270: an open alert followed a lowered date only after 100 s |
| `da995e83` | Small, 3 × 2 | Four windows of retention, erased hubs, waking replicas, backups and a restore | 9309 | 24,926 | 29, 32 and 41, first while two of the three voters were dead |
| `dd1a5d62` | Default, 5 × 2 | The faults of seed 9308 again, after the fix | 9308 | 30,617 | 42, by one batch: 5.8 s at a node that ran for 13% of the time |
| `dd1a5d62` | Default, 5 × 2 | None | 9310 | 10,763 | None |
| `a842d631` | Default, 3 × 2 | Empty and old disks; twins, with 24 races | 9311 | 14,579 | None |
| `a842d631` | Small, 3 × 2 | Four windows of retention; twins, with 37 races and 4,658 traced epochs. Two traces failed, for reasons that were not looked into | 9312 | 23,774 | None |

The breach of 270 was real. Open alerts were checked only within a scan for rings, and the scans were 150 s behind. `5a3a409c` is the fix.
The breaches on saturated cores were not repeated on free ones, so starvation is only their likely cause. No run had a graph beyond memory, and **sketches were not checked under the default limits**.

The recount now follows the staggered timetable of retention. It also judges a subscriber's days, groups, neighbours, surges over days, and that a case is kept once. Its self-test catches all 34 corruptions, of which two had to be brought up to date. None of them loses a case.

The judge called one ring of seed 9309 wrong, which had `closed` 13 where it counted 10. An edge with three triangles had expired, and a record of the same epoch had brought it back, so 13 is right. The judge had taken expiry to begin one window after the last change of retention.
It now demands the exact figure until edges can expire. After that, where it used to skip rings, it demands their rules, and bounds `closed` from both sides. The same record was judged again. A second person has read that change, but for its upper bound.

| Trial on real processes | Result |
|---|---|
| `end-dispute`, with a forged graph on one node | It was refused, also after a restart of all nodes, and ended the dispute once that node was emptied. While the wrong node was paused it was accepted, as the manual says, and the dispute returned. All 212 answers were right. Forged tallies were not tried |
| A backup of `3cb1708c`, restored under retention | No edge left early, and none over 9.5 s late. Saved batches got 410, and unsaved ones 404 |
| Backups of formats 5 and 9, and a restore of such a restore | 410 wherever the cluster could not know |
| 74 erasures during backups and a node's death, two restores in a row, and a replay from Kafka | No number came back |
| Surges over four days, with an emptied node, an erasure and a restore into other parts | All 144 answers were exact |
| `bin/upgrade-under-load` from `3cb1708c` to `2b25e053`, at 6,000 records/s | 8,967 counts were right, and nothing was refused |
| The same to `94469532` | 8,222 counts were right, and nothing was refused |
| 12 of the scripts for older bugs | All kept their promise, six of them once they ran `tercet found`. Over a hundred were not run, for lack of cores |

Tests were tightened too. `ScrubTest` demands that every damaged file is found, and `WideDamage` works out by itself what two sites hold. Nine more known bugs' tests assert today's bound, though that of `SlowMoveTest` was first set too low. The rest got theirs [later](#the-checks-of-handovers-bulk-credits-and-early-reads).
Of the tests that the redesigns changed, one is looser: the heap's account no longer bounds the sum of `Outbox` and `Referee`. And `ErrorChecks` allows a conflict throughout a run with an upgrade.
`LateRetirementTest` now needs machines twice as slow to show its bug, and no test keeps the old scene. Two tests of the sweep's use of half pages went with that use.

### The checks of handovers, bulk credits and early reads

Each run had four cores, no optimizing compiler, and three sites. **No batch was lost, every count was exact, and T never went back.**
The *small* builds are those above, and also send credits in bulk from 200 rows (1,000 from `2a029759`). From `554684c5` they race and read early whatever the processors' load, also with a cache of 32 kB. In the runs *beyond memory*, each node had 6 to 8 MB for its graphs and tallies, and edges expired after 130 to 170 s. In the first of them one node had 27 MB of graph files and 0.3 MB of cache.

| Commit | Build, nodes a site | Records/s | Faults | Seed | Answers recounted | Broken |
|---|---|--:|---|--:|--:|---|
| `af4f4d58` | Default, 2 | 12,000 | Beyond memory; stops and stalls of lanes' leaders | 9401 | 21,353 | 41 (21 s): the cores could not count that load |
| `95d8a14e` | Small, 2 | 2,000 | Retention; twins. Interrupted | 9402 | 16,205 | **44: nodes halted**, see below |
| `05b28086` | Small, 2 | 1,500 | Retention; handovers of lanes, with stalls and deaths in them | 9403 | 10,700 | None |
| `63b65c94` | Default, 3 | 1,500 | Handovers; takeovers | 9404 | 21,126 | None |
| `4209199c` | Default, 2 | 5,000 | Beyond memory; slow, paused and killed twins, and old disks | 9405 | 16,918 | None |
| `554684c5` | Small, 2 | 3,000 | Beyond memory. Interrupted before any fault | 9406 | 13,773 | 29 (36 s), 35 and 41, on saturated cores. The tallies were behind, probably since most epochs went in bulk |
| `2a029759` | Small, 2 | 1,500 | Beyond memory; twins and empty disks, with 11,774 hints and 33 races | 9407 | 18,813 | None |
| `13731ecb` | Default, 2 | 1,500 | Batches of 60,000; slow nodes, deaths, partial and one-way partitions | 9409 | 16,274 | 29 (19.7 s) and 32, while one of the three voters was dead and the link between the others was cut |
| `d625c05b` | Default, 2 | 1,000 | Retention of 40 s; twins; handovers. The whole test suite ran beside it | 9411 | 19,390 | **111 and 270**, by one edge of one alert, see below |

Few of the handovers ran to their end, since most were disturbed on purpose: three each in seeds 9403 and 9411, and two in seed 9404. The others became takeovers. A run with five sites (seed 9410) was stopped before its first fault, so **these changes were not checked with five sites**.

| Bug that was found | Fix |
|---|---|
| A reader that asked for credits in bulk too early made their replica delete the file that it was writing. Parts restarted 51 times in one run, most of them with no fault | `856239e3` |
| A large entry of a tally that was not the last of its message went as a bare header, and halted the node that got it. It took limits that a shipped build does not have | `856239e3` |
| A batch with the calls of 10,000 minutes stopped its lane's leader for 11 s, and then the neighbour. The count of the traffic's classes walked all sections once for each section, and so was also too high | `3dd026cd`. The same 60,000 calls then took 2.8 s to save, where they had taken 20.6 s |
| An alert showed no `first_seen` for an edge that had one, and kept none after an earlier call. Its scan ran about 16 s late, and the edge was by then 56 s old. From reading, a scan takes its links from its own moment but their dates from the present T (`CountedGraph.epochForDates`), at which that edge had expired | [Fixed](bugs/alert-dated-an-edge-after-it-had-left.md), with a second cause that gives the same |

| Trial | Result |
|---|---|
| `bin/upgrade-under-load` from `3cb1708c` to `03b44212`, at 4,000 records/s | 6,641 counts were right, and nothing was refused |
| The same to `d625c05b` | 5,868 counts were right, and nothing was refused |
| `end-dispute` at `d625c05b`, with a forged graph on one node | It went as [before](#the-checks-of-racing-twins-and-sketches), and all 194 answers were right. A dispute between racing twins was not tried on real processes |
| Three published graphs, as dated frames from Python, with a node killed | Their counts, their top 20 and the dates of all 116,556 edges were right |
| 99 files for `count`, as TGF and pandas write them, at `b7dbd53a` | No TGF file was miscounted. A header `0,1` in the middle of a file still is, and so is `0 1` below an empty first line. A first line with the numbers of vertices and edges was too, which `9dec3839` mends |
| 26,581 valid numbers with a doubled code, a trunk prefix or a stray 0, in Python and in the command | Python saved 49 as somebody else that the command refuses, all with a stray 0 after +39 or +268. After `9dec3839` it saved none |
| 42 more of the scripts for older bugs, at `af4f4d58` to `d625c05b`: those about files, and all but one of the rest about losses through the cluster and its tools | All kept their promise. 89 have still not been run, nor has any part of `bin/test --full` |

Every test of a known bug now asserts a bound, or that the bug ends with its cause. `ErrorChecks` excuses a conflict after an upgrade only until the node has been in a whole cluster for 5 s.
A second reading of the other changed tests found these looser, and they were left so. `RowSetTest` bounds the mean of 200 rows for 100 multipliers, where it bounded one row for 1,000. `ReplicatedLogTest` lets a successor hear of a lost disk before it takes over. `ReliefTest` no longer shows that trials resume. No test says that a lane stays put after a move, since that rule has gone. `DeploymentTest` allows the planned peak 20% around its measure, where it allowed 10%. `LostLaneRecordsTest` stops counting earlier, so no test keeps the listed refusal of `accept-loss` after a restart of all nodes.

### The checks of power losses and alerts' dates

Each run had four cores, no optimizing compiler and the default limits. **No batch was lost, every count was exact, and T never went back.** With no site out, T was at most 13.5 s old. The rates are those asked of five sites, so three sites sent three fifths of them.
For a loss of power, each node had a file system of its own, which was shut down without a flush. Power was lost at a lane's leader, at both ends of a lane, twice everywhere, at a node that was refilling an empty disk, and at a site.

| Commit | Sites × nodes | Records/s | Faults | Seed | Answers recounted | Cores busy | Broken |
|---|---|--:|---|--:|--:|--:|---|
| `3a428f87` | 3 × 2 | 1,500 | Retention of 40 s; slow, paused and killed twins; empty and old disks | 9501 | 15,698 | 96% | **111 and 270**: one alert showed no date for 11 of its 45 edges |
| `3a428f87` | 3 × 2 | 1,500 | Losses of power | 9502 | 9,705 | 95% | None |
| `8e6e1f86` | 5 × 1 | 1,000 | Slow nodes, deaths, partial and one-way partitions, a cut and a split. The checker's second bulk producer crashed at each site, which halved the load | 9503 | 17,620 | 65% | None |
| `f8f54324` | 3 × 2 | 1,500 | Those of seed 9501 again, after [the fix](bugs/alert-dated-an-edge-after-it-had-left.md) | 9501 | 15,417 | 85% | None |
| `2d1d755d` | 3 × 2 | 1,500 | None, since the schedule needed five sites | 9504 | 1,311 | 80% | None |
| `2d1d755d` | 3 × 2 | 1,500 | Handovers of lanes; slow nodes | 9505 | 12,022 | 70% | **42**, by 4 of 6,242 batches |
| `607ace73` | 3 × 2 | 1,500 | Waking replicas; losses of power, of which the last two fell to a mistake in the checker | 9506 | 8,162 | 85% | None |
| `e954fee9` | 3 × 2 | 1,500 | Retention of 40 s; losses of power; twins | 9508 | 14,738 | 90% | None |
| `89176b4e` | 3 × 2 | 4,000 | Little memory and a short history; one restart | 9509 | 6,948 | 80% | None |

The four late batches were sent just after their node had been held to a tenth of the time. Three had no reply in 7 s, and one got a 200 after 6.7 s. That is not fixed.

The second run of seed 9501 says little about the fix, since its alerts came within 22 s, where those of the first took up to 141 s. Those of seed 9508 took up to 84 s, and had the right dates.
Alerts often took over 15 s beside faults on these cores, which promise 58 allows. Five sites with twins were not tried, nor were overloads, wrong clocks, retirements and restores.

| Trial, with three nodes where it needs a cluster | Result |
|---|---|
| Ten groups whose calls came in odd orders, at `3a428f87` | Each raised the alerts that it should, with the right dates |
| Twelve rings that formed around a cut of 75 s under a retention of 20 s, some of which came back with other dates, at `f8f54324` | Each raised one alert, with the right dates. It was not run without the fix |
| Twenty rings while live calls quadrupled the graph, at `3a428f87` | All 16 of eight or more numbers raised an alert, and none of the four of six. Four other alerts were false |
| 400,003 shuffled dated calls through `ingest`, with a node killed, at `e954fee9` | All 300,136 dates were right |
| 36 spellings of a number and 34 of a time; eight phrases typed outside the console's box; `revoke-older`; all nodes emptied | Nothing false was saved, no alert changed, no older token worked, and no cluster was founded |
| 92 files for `count` | 13 of the first 75 were miscounted in silence, and 9 of 17 more after the first fix. What is left at `e954fee9` is pandas' header below a comment among small ids or in a shuffled list from 0, a later header with other words among names, and an entry of 0 in a matrix, which counts as an edge |
| The commands of the README's example, `questions.md`, `clients.md` and `history-to-live.md`, without Java, Kafka and the demo | All worked. An idle cluster called itself 49% full, which `bbdfe359` addresses |

### Tests that had become weaker

| Test | Finding |
|---|---|
| `SlowTransferTest` | Its old limit of 300 s had never been met, and the copy alone is 277 s of work. Each case now has a limit a quarter above its time |
| `SpillRoomTest` | The old case cannot keep both the memory's budget and the disk's reserve, and takes 20 kB of the reserve. It is back, and demands that the rewind arrives within the budget and takes the reserve only once the memory is nearly full |
| `Recovery` | It gives up to 15 s more, only for copies, and only while a sync that began before the heal still runs. That fault has not ended, so this stays |
| `RetiredVoterTest` | It could be skipped unnoticed. It now sets its scene up to five times, and fails if it never gets it |
| `AdmissionTest` | The test for large batches lacked the resend, which has been added |
| The known bugs about a late T | Each now has a bound. Measuring them showed that in one, [T never moves again](bugs/uplink-that-all-but-closes.md) |

### Small limits

A run of minutes never has enough changes for a saved layer, nor enough repeats for a shadow site to copy. So some runs used a build that differs in its tuning alone, and saves layers after 2,000 changes for each thread.
Layers were then saved, taken by twins and loaded, and none failed to fit its log in the two runs whose counters were read. At `e8dd7f06`, shadow sites also copied whatever it cost, with a sample every 10 s.
**No check has exercised either under the default limits.**

### Starved cores

Was the stale T at `e8dd7f06` the fault of shadow sites that copy? Its record shows T 13 s old before the first fault, and 739 ms for a round trip that should take 40.
So its schedule was run twice more, side by side, with a new seed and six nodes on two cores each.

| Build | Median age of T | Oldest T | Longest wait for an acknowledgement |
|---|--:|--:|--:|
| Small limits, and shadow sites that copy whatever it costs | 9.7 s | 52.6 s | 24.0 s |
| Default, which does not copy at this rate | 8.1 s | 32.4 s | 28.0 s |

Starvation alone makes T stale. One pair cannot say whether copying makes it worse: that build also saves layers all the time, other nodes died in it, and it ran longer, on a larger graph. The standstill of two minutes did not recur, and stays unexplained.

### Dates, deadlines and the feed

A second program sends dated batches to six nodes at three sites, each with a `not_after`. It abandons a quarter of its requests, and settles them by `through`. Meanwhile it erases numbers, grows a hub of 81,000 contacts, and runs `tercet changes`.
A model then judges every `first_seen`, every `closed_at` and the rounds of the feed, also for past stamps and after a restore from an incremental backup.

| Commit | Faults | Saved batches | Answers judged | Wrong |
|---|---|--:|--:|--:|
| `7c5a55c5`, without the feed | Kills of a node, a site and all nodes; a pause; a cut; empty, old and damaged disks | 3,931 | 2,231 | 0 |
| `ecaabc13` | The same | 3,144 | 1,899 | 0 |
| `6fd99677`, with small limits | The same | 2,821 | 1,631 | 0 |
| `c530da8f`, with small limits | Two orderly stops, and two deaths at once | 2,480 | 1,270 | 0 |

### Single trials on real processes

| Commit | Trial | Result |
|---|---|---|
| `7c5a55c5` | The 67 scripts for the bugs of `789b7753`, on two or three cores each | All kept their promise. One had to be changed first: it read Kafka's offsets at once, and those are now committed 10 s later |
| `7c5a55c5` | All disks go back by 5 s under a running `ingest` | It found the 1,000 lost records, sent them again and said so |
| `7c5a55c5` | A revoked token is tried while its node starts on an old disk, starts while cut off, and starts with all others | It got only 401 and 503, and saved nothing |
| `fb93c299` | 72 ways to write a time in a file | Packed dates such as `01082027100500` were saved as times since 1970, in spite of `--date-order`. `9dd66a87` is the fix. The others were right or rejected |
| `6fd99677` | A service's token on every route, and ID tokens from a mock provider | The service was refused every change but the listing of its own token. Forged, expired and revoked sign-ins were refused. But a renewed sign-in outlived `token revoke-older`, and names such as `o'brien@halvard.no` could not sign in. `7b9a7676` is the fix for both. Neither that fix nor the one above was tried again here |
| `7acabab5`; `80197733` with small limits | Six nodes of `7af7dd32`, and six of `789b7753`, were killed while edges were expiring, and started in these two builds. They had a hub, erasures, alerts with verdicts, lists and a revoked token. Twice, two nodes then died, and one returned empty | Each gave the old answers to 450 questions about the past, and kept its alerts, lists, erasures, receipts and revocation. Every edge left within its slack, and every subscriber's counts were exact |
| The same | Incremental backups of those two clusters, and of one of `7b2bb8de`, were restored | All 85,529 subscribers, all edges, the alerts and the lists were as before |
| `45f92cee` | `/v1/changes` with the old cluster's watermarks, after a restore | Every node said 410, also with `consistency=local` |
| `45f92cee` | Bad input at the port for calls between nodes | A missing or foreign certificate, clear text and random frames did no harm. A peer with a node's certificate could exhaust the heap, by announcing large pieces or by not reading the answers to its pings. Both were bounded afterwards, and not tried again here |
| `127c404c` | A backup of 197,000 edges, 87 minutes old, was restored with a retention of one day. The three nodes got 0.7 cores in all | T had covered only 41 of those minutes after nine, and the trial was stopped. That is over a hundred times slower than [the manual's figure](../docs/backup.md#retention) for a window of 30 days. We do not know how much is due to the short window, and how much to starvation |

## How each promise is judged

"Kept" says only that no run broke the promise. Sharper tests have broken several of them; see [the bugs](bugs/README.md). Promises 63 and up are not judged yet.

| Promise | How the record is checked | At `789b7753` |
|--:|---|---|
| | **Saved once acknowledged** | |
| 1 | Each batch has a witness edge, asked for during the run and at its end; every count includes the batch | kept |
| 2 | No batch is both first sent and acknowledged within such a fault | kept |
| 3 | It lies between the first attempt that was not refused and the reply | kept |
| 4 | Unknown and saved batches are sent again; only minutes of the promised hour are covered | kept |
| 5 | Such batches are sent, and their witnesses must not appear | kept |
| 6 | Look-ups at all sites against acknowledgements and witnesses | kept |
| 7 | Some are never sent again, and must get a 200 or 404 at the end | kept |
| 8 | `records` in the reply, and the recount | kept |
| 9 | Each node's file system is shut down without a flush | kept |
| 10 | Files are flipped, cut short and deleted; a foreign folder is not tried | kept |
| 11 | Promises 12 to 21 while a site crashes in its replay, and while all nodes are killed; the outage is one minute, not ten | kept |
| | **Exact at the watermark** | |
| 12 | Every answer is recounted; such triangles are planted every second | kept |
| 13 | Recounted; the largest hub has about 100,000 contacts | kept |
| 14 | Recounted | kept |
| 15 | Recounted | kept |
| 16 | Asked back to the run's start; a 410 is a breach | kept |
| 17 | Asked with the newest stamp, and with the newest T | kept |
| 18 | Recounted | kept |
| 19 | Recounted; the pages are asked at different nodes | kept |
| 20 | The same | kept |
| 21 | Recounted | kept |
| 22 | Each event's `since` is the last id; watchers move every 5 to 20 s | kept |
| 23 | Recounted, unless a member was erased. Once edges can expire, `closed` is only bounded | kept |
| 24 | Digests of subscribers (over HTTP, during faults) and of both tables (by the command, at the end) | kept |
| 25 | Cannot be in a run of minutes | not checked |
| | **The watermark** | |
| 26 | All default answers, in real-time order | kept |
| 27 | The same for each node, across restarts | kept |
| 28 | Against the time of arrival | kept |
| 29 | Every default answer, but for the excuses above | **broken** |
| 30 | No answer passes the moment of the loss by over 2 s | kept |
| 31 | The first fresh answer afterwards | **broken** |
| 32 | Gaps between 200s at each site; every node is asked twice a second | **broken** |
| 33 | The same, with `consistency=local` | kept |
| 34 | At most one question in twenty of a kind fails | kept |
| 35 | No question fails when there has been no fault for 30 s, except as `too_costly` | **broken** |
| 36 | No running, connected node of the majority goes 60 s without a default answer | **broken** |
| 37 | Not exercised, since the check speaks HTTP itself | not checked |
| | **Refusal** | |
| 38 | Some refused batches are never sent again; witnesses, look-ups and the recount | kept |
| 39 | Such batches are sent at every site | kept |
| 40 | Every error reply. `site_unreachable` is a breach if all sites are up and nothing has changed for 15 s. The lanes are filled too | **broken** |
| 41 | Gaps for even and odd sequences apart; every node gets tiny batches of both | **broken** |
| 42 | Every batch under 100,000 records, with 0.5 s for the checker | **broken** |
| 43 | No producer gets only 429s for 60 s while T is under 5 s old, no site is out and nobody floods | kept |
| | **Operation** | |
| 44 | The processes are watched | kept |
| 45 | Status must say so within five minutes | kept |
| 46 | Never `fresh` when stale, nor `redundant` 15 s after a kill or cut; a T that is 30 s old has a named cause | kept |
| 47 | Their exit codes | kept |
| 48 | Cannot be on one small machine | not checked |
| 49 | Not a property of clients' histories | not checked |
| | **Forgetting** | |
| 50 | By fingerprint, at the end | kept |
| 51 | Recounted by the documented rule | kept |
| 52 | Recounted by the documented formula, for one setting | kept |
| 53 | Cannot be in a run of minutes, or from outside | not checked |
| 54 | Not exercised | not checked |
| | **Alerts** | |
| 55 | It is in every later reply, a note exactly once | kept |
| 56 | It never leaves the feed, nor gets a 404 | kept |
| 57 | Each is in the recount at its stamp, and not before | kept |
| 58 | A judgement, and no firm promise | not checked |
| 59 | Not exercised | not checked |
| | **Backup and access** | |
| 60 | Its watermark against the stamps | kept |
| 61 | Both of its exports against the recount | kept |
| 62 | Not exercised; every token here is honest | not checked |

## Recovery times

[Evidence](evidence.md#combined-faults-on-separate-machines) and [past runs](past-runs.md) have the runs on the present storage, including those that missed a limit. [The times for each fault](evidence.md#recovery-from-each-fault) were measured on the storage before it.

At 2M records/s, T was fresh [12 s](past-runs.md#faults-and-overload) after the start of a site that had been down for ten minutes, and 41 s after a power loss everywhere. That took [88 s](evidence.md#two-faults-at-once-on-5-january-2027) when a site was still catching up and a disk was lost too.
A full disk (3.9 s) and a site destroyed and retired (fresh after 18 s, with 10M records) were last measured
[on an earlier version](evidence.md).

## The checks of the final code of 0.3.0

Each run had `60a528a6`, five sites of two nodes on nine cores, no optimizing compiler, the default limits and 2,000 records/s, some of them dated. No seed was run twice. **No batch was lost, every count and date was exact, and T never went back.**

| Faults | Seed | Answers recounted | Cores busy | Oldest T with no site out | Broken |
|---|--:|--:|--:|--:|---|
| Partial and one-way partitions of ZooKeeper's leader, beside a dead voter and a slow node; backups and a restore | 9601 | 23,711 | 81% | 12.3 s | None |
| Retention of 40 s; losses of power; slow, paused and killed twins | 9602 | 26,903 | 85% | 14.3 s | None, but **the run was not whole** |
| The partition that left `3cb1708c` without a leader; a site destroyed, retired and replaced | 9603 | 16,445 | 70% | 7.6 s | None |
| Handovers of lanes; empty and old disks; a flood of 14 million records while a site was down | 9604 | 24,125 | 87% | 9.6 s | None |
| Wrong clocks; a new node and new plans beside deaths | 9605 | 26,882 | 88% | 6.7 s | None |
| Retention of 40 s; twins; losses of power | 9606 | 28,823 | 91% | 13.9 s | None |
| Retention of 40 s; waking replicas; backups and a restore | 9608 | 21,804 | 88% | 12.3 s | None that is judged, but **35 alerts were false** |
| Retention of 40 s; a cut, a split, and a dead and a starved link | 9609 | 14,632 | 83% | 14.1 s | None |
| Random faults, two at a time, with orderly stops, a slow node and erased hubs | 9610 | 20,430 | 84% | 9.0 s | **42**, by 2 of 10,493 batches |

The two late batches got a 200 after 5.7 s, from a node that had just been held to a tenth of the time. That is the known breach of promise 42.

In seed 9602 the checker failed to empty a folder that was a mount point. One node stayed down from then on, and promises 7 and 128 were not judged. Seed 9606 has the same kinds of fault in the other order, and was whole.

The 35 false alerts of seed 9608 appeared together, just after a dead node had returned. They name ordinary groups of six to eight numbers. Their reasons say that the rest of the network gained "under 0.1%" of its links in some minutes, when nearly all of its 98,000 links were that new. Seed 9602 had one such alert.
The judge does not check that share. `Pace` must have put it near zero, perhaps from one empty or lopsided sample. The cause [was found later](bugs/stall-emptied-the-sample.md).

Most alerts took over 15 s on these cores, and the slowest took 164 s, after the losses of power. Promise 58 is no firm promise, but these runs do not bear it out.

The Java producer was tried by itself, under a retention of 75 s. `ingest` sent a million shuffled calls from 100 days to two sites, and a node of each site was killed meanwhile. All edges then expired, and a million calls from 20 days brought most of them back, beside two more deaths. Both times the triangles, and the dates of all 507,537 and 507,390 edges, equalled a separate count.

Only the flood made shadows stand by and trace epochs. No run had a graph beyond memory or damaged files, and the checker's self-test was not run again.
