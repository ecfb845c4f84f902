# Evidence

What has been checked, how, and with what result. [Guarantees](../docs/guarantees.md) lists the promises, and
[performance](past-runs.md) has the figures for speed.

## Format 9 on one machine, on 8 January 2027

A model that wrote none of the product's code made these runs. Producers and analysts ran at every node of a local cluster while faults were dealt, and a separate program recounted the graph from their record and judged it against each promise.
That program is not in this source tree. Each seed was new, and no run was repeated. The cores were shared with other work, and were 87 to 98% busy.

| Faults | Seed | Commit | Sites, nodes | Records/s | Answers recounted | Oldest T with all sites present | Promises broken |
|---|--:|---|---|--:|--:|--:|---|
| `random`: overlapping kills, pauses and cuts | 90811 | `61f520a4` | 5, 10 | 40,000 | 13,986 | 10.1 s | none |
| `forgetting+replay+backup`: retention of 45 s and erased hubs; a site down for a minute and killed twice as it replays; two backups and a restore | 90812 | `48f80a3f` | 5, 10 | 30,000 | 21,238 | 8.7 s | none |
| `forgetting+blackout+disks+backup`: as above without the replay; all nodes killed twice; empty and old disks | 90813 | `ff956bf0` | 3, 6 | 10,000 | 13,632 | 14.2 s | none |

Only the last run had the final code, with the tally's faster loops and the timers that ring together. It had three sites, and listed no ring. The judge does not check `not_after`, dates of first calls, the Kafka source or tokens.

**Upgrade.** Three nodes of `7af7dd32` ran with retention on, a hub and two erasures, and were killed just after an acknowledgement. They were started again as `61f520a4` in one run, and as `ff956bf0` in another.
A backup from before the upgrade and one from after it were then restored. At 28 watermarks the counts of the graph and of every subscriber matched a recount of the exported edges, and no edge had left early or stayed too long.
Old edges had no date, and new ones had the minute of their stamp. A restored edge was allowed a second slack. Format 5 was not tried on real processes.

**Files.** Ten awkward files of calls were ingested into a real cluster of `ff956bf0`. Nine gave their right counts, and one with stray quotes was refused with its cause, after its first record had been saved.
Of 51 files given to `tercet count`, 14 gave the right count and 35 were refused. [Two are still miscounted](bugs/count-took-names-for-a-header.md).

## Faults at the full rate

These runs are of `0ac607c5`. Twenty nodes of 4 cores ran at five sites, without TLS, behind the reference network's delays and caps, with an MTU of 1500, 0.1% loss and 10 ms of jitter.
At each site one more machine ran `tercet load`. Together they offered 2M records/s of `carrier`, after 30 s at a quarter of that, and asked with 40 analysts.
A driver sends a refused batch again every 200 ms, and then makes up for lost time, so after any delay more than 2M records/s are offered. Refusals are counted by attempt.
Each row is one run on a new cluster, whose nodes were restarted without `--jvm-warm-up`. The machines' speed varies up to twofold, and the scripts that dealt the faults are not in this source tree.

**No run lost an acknowledged edge, gave a wrong answer or moved T backward. But three of the four missed their target, and all three refused batches for minutes.**

| Faults | Target | Result | Oldest T | Refusals | Slowest answer | Counts checked, all right |
|---|---|---|--:|--:|--:|--:|
| A lane's leader is killed, and started 40 s later. Another is paused for 20 s, and a third is wiped | T at most 5 s old | **Missed:** 6.4 s at the kill, 9.2 s in the pause and 8.9 s at the wipe. The promised 15 s held | 9.2 s | 177,726 | 8.5 s | 57,811 |
| Power loss everywhere, and a start 10 s later | Fresh 45 s after the start, and for good | **Missed:** fresh after 97 s. It then stayed fresh | 66 s | 165,936 | 7.9 s | 40,058 |
| Virginia is lost, and retired 30 s later | Fresh 15 s after the retirement | Fresh 2 s after the command, and at most 4.2 s old from then on. Redundant after 48 s, under load | 33 s | 0 | 2.0 s | 53,083 |
| Singapore is cut off for 3 minutes, and a node at Oslo is down for one of them | Fresh 30 s after the return, and for good. From then on the other sites refuse nothing | **Missed:** fresh after 7 s, but stale again from 22 to 56 s, by up to 30 s. The other sites refused until 187 s after the return | 183 s | 390,272 | 4.3 s | 93,439 |

The first run was recounted in full. In the others only the watched subscribers were, so the count of the whole graph was not checked there.

| Refusals by site | Oslo | Madrid | Virginia | Oregon | Singapore |
|---|--:|--:|--:|--:|--:|
| Three nodes fail | 39,971 | 23,881 | 45,443 | 30,768 | 37,663 |
| Power loss | 33,841 | 38,463 | 20,879 | 32,170 | 40,583 |
| Singapore is cut off | 47,647 | 42,150 | 74,959 | 69,329 | 156,187 |

- **One node's return cost more than its death.** While it was dead, 3 attempts were refused. Ten seconds after its start T was 5.5 s old, and soon every site refused with `falling_behind`.
  Intake fell to half before the next fault, and the refusals lasted until the load ended, two minutes later. One batch took 63 s to be saved, but no site went more than 8.7 s without an acknowledgement.
- **After the power loss, T did not move for 55 s from the start.** For 40 s of that, admission was in the state `OUTAGE` and took 2.4M records/s or more, while the replicas were still catching up on the same processors.
  This is the [known gap](#combined-faults-on-separate-machines) in that state, and it is still open.
- **Status named what each of the 24 moves after the retirement waited for,** once it had started. Later a machine at Singapore vanished, which was not planned, and T stayed under 3 s old.
  Three of its six replicas were still being read back 113 s after their moves began, with "1 s left" all the same. They had about 340 MB each.
- **When T was stale again after the cut, status mostly named the graphs of the node that had been down.** Another machine at Singapore vanished 38 s after the return, which may have prolonged this but did not begin it.
  Of the refusals at the other four sites, all but 40 or so were `falling_behind`, and they went on for two minutes after T was fresh.
- `tercet verify` reported one problem in the run with the retirement: the driver at the lost site never got an answer that reached its last stamp, having no node left to ask. The other sites confirmed that its last batches were saved, and that those it never got through were not.

**A fifth run used `bin/checker`,** at 250,000 records/s for four minutes, for the promises that the load driver does not check. A node was killed and wiped while another was paused for 20 s.
Singapore was cut off for 25 s while Madrid's clocks were 3 hours ahead. Then power was lost everywhere. Two hubs were erased along the way.
All 20 checks held, with 55M records saved and 35,563 comparisons with a full recount. T was at most 7.8 s old with all sites present, and was fresh 4 s after the cut and 28 s after the power came back.
The longest wait for a batch's reply, with the upload, was 5.9 s; the promise of 5 s counts from when a node has read the batch, and was not judged.

These runs did not try damaged or old disks, narrow links, full disks, retention, backups or alerts.

### The repeat at `fe85f85c`

The first two runs were repeated once each, at `fe85f85c` and at the older `7b2bb8de`. The machines were the same, but for three that had vanished and were replaced; one of those went between the runs with three nodes and the rest.
**No run lost an acknowledged edge, gave a wrong answer or moved T backward. Both commits missed both targets.**

| Faults | Commit | Result | Refusals | Counts checked, all right |
|---|---|---|--:|--:|
| Three nodes fail | `7b2bb8de` | **Missed:** T was 7.6 s old at the kill, 8.4 s in the pause and 7.9 s at the wipe | 34 | 58,866 |
| | `fe85f85c` | **Missed:** 5.8 s, 8.0 s and 7.8 s | 34 | 59,935 |
| Power loss everywhere | `7b2bb8de` | **Missed:** fresh 126 s after the start, and up to 69 s old | 284,703 | 54,680 |
| | `fe85f85c` | **Missed:** fresh 66 s after the start, and up to 53 s old. It then stayed fresh, and refusals ended 91 s after the start | 70,054 | 42,242 |
| None, for five minutes | `fe85f85c` | From record to answer, the median was 1.2 s and the p99 1.7 s. By each site's own answers, the p99 was 1.8 to 1.9 s. The nodes kept 20.6 cores busy, and sent 1.66 copies between sites | 0 | 96,909 |

All were recounted in full, except the power loss at `7b2bb8de`, where only the watched subscribers were.
The minutes of refusals after one node's return did not recur. Their cause was not found, and one run cannot tell a cure from luck.
The run with `bin/checker` was repeated too, and all 20 checks held, with 55M records saved and 33,420 comparisons. T was at most 11.0 s old with all sites present, and was fresh 4 s after the cut and 35 s after the power came back.
The longest wait for a batch's reply, with the upload, was 5.6 s. The retirement and the cut of three minutes were not repeated.

### Two faults at once, on 5 January 2027

The machines, links and load were like those above, after 15 s at a quarter of the rate. The links' caps were shared with another cluster. Each row is one run, whose drivers ended by themselves.
At each site a script also sent eight tiny batches a second, and resent, altered and looked up the acknowledged ones at random nodes.

**No run lost an acknowledged edge, gave a wrong answer, moved T backward or changed a receipt. But T went stale with all links up in two ways, and neither is cured.**

| Faults | Commit | Result | Counts checked in a full recount, all right |
|---|---|---|--:|
| One lane's leader is killed and wiped while another is paused. Singapore is cut off for 40 s, while one node loses power and another is wiped. 80 s after the heal, power fails everywhere and one more disk is emptied | `26aed1b0` | T was at most 7.5 s old through the first two faults, and fresh 5 s after the heal. **After the power loss it was fresh only 88 s after the start**, and batches were refused for 114 s | 142,305 |
| Singapore is cut off for 40 s. One node at Madrid is killed 56 s after the heal | `26aed1b0` | **T stood still after the kill, and became 60 s old** | 64,905 |
| The same, with twice the share of a link for catching up | `0e14c899` | **The same: T became 57 s old** | 77,980 |
| `--memory-mb 500`, heaps of 1 GB and a retention of 150 s, with every shadow standing by. A node is killed while another is paused. Then three are killed, two of them at one site, and one returns empty | `26aed1b0` | T was at most 12.3 s old through the first two faults. **After the three had returned, it was stale for 66 s, and up to 25 s old.** One driver had no acknowledgement for 100 s | 252,638 |

- **A site that has returned is not yet a spare.** Singapore's replicas were all still catching up at the kill, so its duty was counted at its shadow alone, which is Madrid. T then had to wait until they had caught up, and their copies stayed throttled meanwhile.
  With no kill, at `0e14c899`, **redundancy was whole 159 s after the heal.** T was at most 4.6 s old from 12 s after it, and the other sites refused 855 attempts. That run was not recounted.
  At `8ae86f45`, without the throttle and with the shadow at Oregon behind a link twice as wide, redundancy was whole 48 s after the heal, but T was up to 8 s old and another site refused batches meanwhile. That run was cut short, and not recounted.
- **Status said `redundant` for some seconds just after the heal,** since it measures replicas against T, which was still frozen.
- **Beyond memory, expiry crowds out ingest.** That cluster took about 1.4M records/s until edges began to expire. Departures cannot be refused, so intake then swung between almost nothing and 1.3M/s, also long after the faults, with T up to 14.8 s old.
  The 280 s of load took 885 s to save, with two million refusals. Retention was turned off for the last 30 s of that, so that the drivers could end. Expiry [has since been paced](bugs/expiry-held-t-back.md), but this run was not repeated.
- In the first run, the tiny batches of one lane were refused for 30 s while T caught up. Each site as a whole kept acknowledging.

**One more run used `bin/checker`,** at `0e14c899`, offering 800,000 records/s for three minutes, with heaps of 512 MB, a retention of 60 s and two erasures. Two parts and epochs of 1 s were chosen so that an epoch needs several passes, though no counter shows that it did.
A node was killed and wiped while another was paused. Madrid was cut off for 25 s while a third was killed, and came back with an old disk. Then power was lost everywhere.
All 20 checks held, with 20,850 comparisons. Outside the outages and their recovery, T was at most 10.1 s old. It was still about 18 s old when the power failed, 35 s after the heal, and was fresh 60 s after the start.

These runs did not try retirement, wrong clocks, damaged disks, narrow links, TLS, backups or alerts.

## The methods

| Method | What it can show | What it cannot |
|---|---|---|
| [The simulation](simulation.md) runs the protocol's own code on one thread, under faults drawn from a seed | Rare orders of events, power loss, damage, and several faults at once. A failure replays exactly | Anything about CPU, real sockets, or the insides of ZooKeeper and BookKeeper |
| The fault tests in `modules/verify/e2e` run real processes on one machine | That the real libraries behave as the simulation assumes | A missing fsync, since a killed process leaves the page cache intact. Tests that watch the system calls cover that |
| The same checker against separate machines | Real power loss, clocks, packet loss and TLS | It is run by hand, so it lags behind the code |
| Planted bugs | That the tests notice a missing fsync, an early trim and the like | Bugs that nobody thought of planting |

**The checker** (`bin/checker`) shares no code with the system. It records what producers and 40 analysts send and get back,
recounts the graph, and then judges the record against each promise.

- A batch is a range of a seeded stream, so a history names batches without holding them. Recorders can run on several machines, and know nothing of the faults.
- A fault excuses only what the guarantees say. The loss of a node or a link excuses nothing, and lasts longer than the promised 15 s, so a system that waited it out would fail.
- Its analysts carry no watermark, because a client that did would hide a T that goes backward.
- The judge is tested too: `PlantedBugTest` runs it against a small server with one of 15 bugs at a time.

**When a fault test fails, the system is fixed.** A test that is itself wrong is replaced by one as strict, and the change is
compared with the old test in a separate pass. Such passes have found lost strictness many times, and it was not always restored: [these are the losses](#the-fault-tests-before-and-after-the-new-storage).

## The present storage

[The simulation](simulation.md) has its own page of results.

### Combined faults on separate machines

Twenty nodes of 4 cores ran at five sites, with TLS, the reference network's delays and caps, an MTU of 1500, 0.1% loss, 10 ms of jitter and the shipped kernel settings.
Each site had one more machine, on which `bin/checker` sent batches and asked with 8 analysts. Power loss was real, and dropped unsynced writes. Every answer was compared with a full recount.
The scripts that dealt the faults are not in this source tree. The machines' speed varies up to twofold, and each row is one run of about seven minutes.

**No run lost an acknowledged edge, gave a wrong answer or moved T backward. But five runs of seven missed a limit on freshness, when faults met machines with little or no reserve.**

| Run | Commit | Offered | Records saved | Comparisons | Verdict |
|---|---|--:|--:|--:|---|
| Overload | `7d44bf9` | 2M/s | 452M | 56,531 | **T was fresh 82 s after a retirement, where 30 s are allowed.** The other 18 checks held |
| Overload, again | `e12a35f` | 2M/s | 539M | 61,736 | **T was fresh 84 s after the retirement, and not once between a cut and then: 308 s after the cut (300 allowed), and 302 s after a step of clocks (60).** The other 18 checks held |
| Small memory | `7d44bf9` | 200,000/s | 71M | 59,112 | **Two answers of 8,152 were 15.01 and 15.05 s old.** 16 other checks held, and two did not apply |
| Forgetting | `7d44bf9` | 250,000/s | 92M | 59,700 | All 19 checks held |
| Overload, on slower machines | `6ea57a0` | 2M/s | 315M | 52,380 | **T was fresh 83 s after the retirement.** The other 19 checks held |
| Forgetting, on those machines | `6ea57a0` | 250,000/s | 77M | 57,450 | **T was fresh 120 s after the retirement.** The other 19 checks held |
| Small memory, on those machines | `6ea57a0` | 200,000/s | 52M | 52,808 | All 17 checks that applied held |

**Overload.** The checker's traffic is costlier than a carrier's: 70% of its records are new edges, and it has hubs of millions. With all sites up, these machines took 1.1 to 2M of them a second, so they refused batches for most of the run.
The second run had the same faults, after [a fix to admission](bugs/overload-kept-t-stale.md).

| At | Fault | Oldest T, first run | Second run |
|--:|---|--:|--:|
| 40 s | A voter loses power for 21 s, while a link is dead | 6.7 s | 7.2 s |
| 75 s | 24 bits flip in the shard files, change logs and tallies of one site's running nodes. Then a node elsewhere loses power, and returns with a disk that is 70 s old | 6.3 s | 7.0 s |
| 138 s | One site is cut off for 22 s, while another's clocks are 3 hours ahead | 28 s; then 14 to 22 s | 29 to 31 s, until the next fault |
| 220 s | Power loss everywhere, 7 s into the erasure of a hub of 5 million contacts or more. 24 bits flip at one site, and a node at another returns empty | 78 to 91 s, until the next fault | 93 to 108 s, until the next fault |
| 347 s | A site is lost, and retired 35 s later. The load ends at 420 s | 125 s; fresh at 466 s | 138 s; fresh at 468 s |

The fix did not help there, because each new outage starts its schedule afresh. A retirement cannot make T fresh in 30 s when T was far behind before the loss.

**Small memory.** Each node had `--memory-mb 48`, with which a power loss had once [stopped T for minutes](bugs/rewind-starved-the-caches.md). After the first power loss everywhere, T was fresh 26 s after the start;
the two late answers came 5 s after that. Then the sites split 2 against 3 and lost power everywhere. They returned with 36 flipped bits at one site and a voter's disk 195 s old, and lost power once more 32 s later.
T was moving again 35 s after the last start, but counting barely kept up, and T stayed about 50 s old until the load ended. It was fresh 160 s after the start.

**Forgetting.** Retention was 150 s, and 38.7M edges left.

| Fault | Oldest T | Fresh after its end |
|---|--:|--:|
| Power loss everywhere, while two machines are being removed and a hub is being erased. 29 bits flip at one site, also in its ledgers and its voter | 35 s | 37 s |
| A site is lost in the middle of another erasure, and retired after 32 s | 38 s; then 14.9 s once more while its replicas were made again | 7 s |
| It is replaced by empty machines | 6.5 s | throughout |
| A triple is being given to another duty, a site's clocks are an hour behind, and a node loses power and returns empty | 4.4 s | throughout |

**The repeats at `6ea57a0`** had the same faults, and the second fix to admission. They ran on other machines, which took 1.09M records/s in 40 s without faults.
`e12a35f` took 1.12M/s there, and had taken 1.9M/s on the first set, so the machines were slower and not the code.

- Under overload, the new rule cut intake to about 50,000 records/s within 40 s, and T was fresh 58 s after the cut. After the power loss it still stayed 80 to 90 s old until the next fault.
  The rule does not apply in the state `OUTAGE`, which lasted 48 s after the restart and again while the site was away. That state admitted 1 to 1.2M records/s, all that these machines could count.
  The cap during an outage [has since been made to follow](bugs/overload-during-an-outage.md) the measured capacity, and not the configured rate. This run was not repeated.
- In the forgetting run, T was 27 s old when the site was lost, since it had not caught up from the power loss 95 s before. It was fresh for a moment just after the retirement, and then 19 to 34 s old for two minutes,
  while the site's replicas were made again twice. 15,134 attempts were refused as `falling_behind`, against 1,381 before. The earlier code was not run through these faults on these machines, so a slower recovery in the code is not ruled out.
- With small memory, T was fresh 80 s after the first power loss and 147 s after the last, which was just after the load had ended. 20,057 attempts were refused as `falling_behind`, where none had been.

### Each promise, and how far these runs tested it

| Promise | Result |
|---|---|
| The four promises, as the checks in [guarantees](../docs/guarantees.md) | As above |
| A batch is answered within 5 s | Not judged. The longest wait for a reply, with the upload, was 8.0 s under overload, and 6.2 s otherwise |
| Damage is repaired from other replicas | Status said `redundant` again after every set of flipped bits in the first four runs; this was not looked at in the repeats. No run damaged two sites at once |
| Edges expire and are erased at [the documented moment](../docs/privacy.md) | Held in every answer, also across crashes. Retention was not changed during a run |
| An erased number leaves the disks, the alerts and the lists | Not tested here. It takes hours at the default settings |
| A [backup](../docs/backup.md) is the graph at one watermark | One of 3.5M edges was taken under load, while a node lost power. Restored on one machine, it had the recounted totals, and the right counts for the 11 subscribers that had been asked about at that watermark |
| Incremental backups, S3, refusing a damaged backup, erasing again after a restore | Not tested here |
| The README's figures for speed | Not tested here; see [performance](past-runs.md) |

These runs did not try paused nodes, narrow links, full disks, a lack of file descriptors, outages of over a minute, or graphs of more than 0.4 billion edges.

## The fault tests before and after the new storage

The fault tests at `c446e74` were compared with those at `14edc47`, the last commit with the old storage, and so were the edits in between. This covered the simulation, the checker,
the real clusters and the protocol's modules. The limits on freshness and recovery are unchanged or tighter. The tests of recounts, generations and memory refusals went with those features,
and tests of moves, spilling and restarts from disk hold their promises.

**In four places the system promises less, and the tests with it.**

| Before | Now |
|---|---|
| An edge had four copies or more, so a site could be lost while every replica at another was damaged | It has three. If its home site is lost, one bad page at the other site loses it. The simulation spares that replica |
| Answers went on after damage that no replica could repair, since the graph was in memory | They may be refused. The test demands only that none is wrong |
| A node halted if the registry had forgotten a change of plan | It only keeps its files. Noticing the rollback is left to the bookies |
| A dispute could be ended as soon as the wrong replica was wiped | Graphs remember a difference for three comparisons, so the test waits 35 s |

**The tests had lost strictness in these places**, as of that commit.

- Six tests in `RepairTest` ended without reading the repaired files back. All 15 of their cases pass when they end with a power cut.
- Three cramped sizes of queries were raised, together with a real fix, after two seeds had failed. Both seeds pass with the old sizes.
- The simulation's flipped bits can land in the padding behind a shard file's label, where they harm nothing.
- No real cluster is flooded with batches of a million records any more. [A simulated one now is](bugs/flood-that-was-absorbed.md).

The later changes to tests, from `a4d15e8` to `6ea57a0`, were compared in the same way. One lost strictness: to save time, `ShapeTest` no longer orders a second prefix to move during the first.

**`PlannerTest` no longer has its old limits**, which were 0.38 for the largest share of the graph, and 2.5 for the copies of traffic without locality. [Shadow sites](moves.md) are the cause.
[Integer programs](../experiments/planner-bounds/README.md) show that no plan has a largest share under 0.39, and that no plan for carrier traffic which spreads the graph as well as ours makes under 3.06 copies.
A plan for traffic without locality could make under 2.5 by keeping the graph at fewer sites. With our shadow sites and our spread, 2.528 is the least. The test now holds the copies to those optima.
Its limit on the share is 0.41, since the planner gives up some evenness for cheaper traffic.

`ArchitectureTest` had left out the three new modules, and now covers them.

## The storage before the present one

It kept the graph in memory. Nothing in this section or the next has been repeated on the present code.

### The simulation

At `204f500`, all 3,072 default seeds passed, with 1,426,371 batches and 1,627,335 answers. Through any one fault, T was at most 10.6 s old.
On the code from before the safety rules, 35 of 200 seeds with combined faults failed.

### Combined faults, at 80,000 records/s

Fifteen nodes of 3 cores at five sites ran with TLS, an MTU of 1500, 0.1% loss, 10 ms of jitter and the shipped kernel settings. `bin/checker` offered 80,000 records/s
with 40 analysts. Power loss was real, and halted nodes were started again as systemd would. The scripts that dealt the faults and polled status are not in this repository.

| Commit | Run | Records saved | Verdict |
|---|---|--:|---|
| `6767bd2` | All the faults below, 14 minutes | 34.9M | **Running out of file descriptors [stopped the cluster for good](bugs/descriptors-stopped-a-tls-cluster.md).** Six errors named the wrong missing site meanwhile, and three batches were answered just after 5 s |
| `f077efc` | Only that fault, twice | 9.9M | Every check of the checker held |
| `16d32f6` | All the faults below, 11 minutes | 40.9M | All 18 checks held, with 78,767 comparisons with the recount |

No run lost an edge, gave a wrong answer or moved T backward. **In all three, batches sent to nodes without file descriptors got no reply within 5 s** (297 in the last run).
Such a node probably cannot accept the connection. In the last run, T was 1.0 s old at the median, and at most 5.0 s outside the faults that stop it.

| Fault, in the last run | Oldest T | Fresh after its end | Redundant after |
|---|--:|--:|--:|
| A lane's leader is paused for 18 s | 4.4 s | throughout | 2 s |
| No node has a file descriptor for 12 s | 22 s | 10 s | 12 s |
| The same, and two voters lose power | 47 s | 34 s | 38 s |
| Two sites' clocks are 3 hours ahead during a split of 3 against 2 | frozen | 6 s | 8 s |
| One of those sites is cut off | frozen | 5 s | 5 s |
| Every clock is an hour ahead for 5 s | 1.2 s | throughout | 1 s |
| Power loss everywhere, with flipped bits in logs and tallies at both replicas, in two voters and in ledgers | 35 s | 30 s | 32 s |
| Power loss everywhere, and a lane's leader stays away for 43 s | frozen | 5 s | 7 s |
| Power loss everywhere, with two folders swapped and a foreign voter | frozen | 11 s | 15 s |
| A site is down for 35 s, and loses a node while it catches up | 47 s | 13 s | 6 s after that node's return |
| Flipped bits under running nodes | fresh | throughout | 44 s; the damage was found within 32 s |
| Flipped bits at one site, and then another is lost and retired | 33 s | 25 s | 25 s |

Status was never FRESH while batches were refused for the clock. It named the absent machine and a command in 392 replies of 392. No wrong folder was changed.
These runs did not try higher rates, overload, full disks or memory, empty or old disks, adding machines, or large graphs.

### Recovery from each fault

From one run of `bin/test` at `2705123`, on 32 cores with three clusters at a time, and so a load average of up to 244. "Whole" is when
status says `redundant` and every node is ready, counted from the end of the fault.

| Fault | Longest staleness | Fresh after the fault's end | Whole |
|---|--:|--:|--:|
| None | median 0.5 to 1.5 s | | |
| A node is killed; the leader | 7.2 s; 4.4 s | throughout | 9 s; 16 s |
| A node is paused; the leader | 4.5 s; 8.2 s | throughout | 3 s; 6 s |
| A node is isolated; the leader | 4.0 s; 8.6 s | throughout | 3 s; 4 s |
| A node loses some of its peers; the leader | 5.7 s; 8.5 s | throughout | 2 s; 3 s |
| An empty or old disk; a corrupt one | 10.0 s; 8.6 s | throughout | 11 to 19 s; up to 31 s |
| Everything is killed | | 19 s, with the start of ten JVMs | 18 s after they listen |
| A site is cut off for 25 s; a 2-3 split | frozen | 5 s; 7 s | 6 s; 8 s |
| A site is down for 45 s, and again in its replay | frozen | 27 s after the second restart | 26 s after its nodes listen |
| A site is retired | frozen until then | 7 to 23 s | 7 to 28 s |
| An empty site takes its place | 6.0 s | throughout | 28 s |
| A link is starved; dead | 7.3 s; 4.2 s | throughout | up to 2 s |
| No path is wide enough | 7.3 s | throughout | 2 s |
| Overload; with a node killed | 4.1 s; 4.6 s | throughout | |
| Full memory; a full disk | 2.5 s; 3.0 s | throughout | |
| Clocks step by up to 6 hours | 1.8 s | throughout | |
| A node is added; a new plan while a node is dead | 2.7 s; 4.9 s | throughout | |

At `7111185`, on 20 separate machines of 3 cores with lossless links, through 36 random faults at 80,000 records/s and up to 97M edges:

| Fault | Longest staleness | Fresh after the fault's end | Whole |
|---|--:|--:|--:|
| A node is killed or loses power | 3.1 s | throughout | 6 to 16 s |
| A node is paused or isolated | 5.1 s | throughout | up to 3 s |
| A node loses only some of its peers | 4.1 s | throughout | up to 2 s |
| A disk is wiped; slow | 3.3 s; 3.1 s | throughout | 21 to 30 s when wiped |
| A link is dead one way; narrow | 4.9 s; 3.6 s | throughout | at once |
| A site is cut off; a 2-3 split | frozen | 3 to 6 s | 2 to 10 s |
| A site loses power; every site does | frozen | 13 to 15 s; 20 to 27 s | 14 to 22 s; 19 to 48 s |
| A site's clocks step by seconds or hours | 2.0 s | throughout | at once |

With under a core for each cold node, an overload and a node's death together left T up to 14.7 s old, and slow listings of triangles then arrived 15.1 to 17.3 s stale. One [slower machine](bugs/overload-and-a-death.md) reached 18.2 s.

### Planted bugs

Five planted bugs that an earlier version's tests had missed, two missing fsyncs among them, are now caught. Of 19 more that were planted in the new safety code, the tests caught 10.
Each of the other nine now has a test that catches it.

### How long the tests take

At `16d32f6`, in a clean clone with the libraries already downloaded, `bin/test --quick` took 4 min 21 s on 8 cores. `bin/test` passed in **35 minutes** on 32 cores, where
the aim is 20: 3 for the build, 4 for the modules, 11 for the simulation and 16 for the real clusters. In those clusters T was at most 8.5 s old while all sites were present.

The run used 38,800 CPU-seconds, which is 20 minutes of all 32 cores, so overlapping the stages cannot reach the aim. The published graphs are now counted in one cluster instead of three, though that saving was not timed
by itself, and the simulation has 1,024 more seeds. What remains is to run fewer seeds or shorter faults, which would weaken the tests, or to make a lightly loaded node cheaper.
`bin/test --full` was not run on this code.

## Earlier versions

None of these runs lost an acknowledged edge, gave a wrong answer or moved T backward.
The bugs that could do so were found later, by combining faults; they are in [bugs/](bugs/README.md).

| Commit | Run | Result |
|---|---|---|
| `7111185` | 20 machines of 3 cores, TLS, 80,000 records/s for 31 minutes, with 36 single faults of 17 kinds | Every check held over 101,402 answers. With all sites present, T was at most 7.7 s old. Watches were checked for only the first 137 s |
| `2705123` | The same machines at 2M records/s. The busiest site lost power for 643 s, and again during its replay | T was fresh [207 s](catching-up.md) after its return. Watched subscribers were recounted, but not the global count |
| `2705123` | Ten cold nodes on 8 cores, offered 3M records/s, and one is killed | **Not fresh in two runs of three** (15.8, 12.0 and 17.3 s, at three commits). T stood 4 to 7 s behind, and a failover on starved processors added about 9 |
| `2705123` | Ten cold nodes on 8 cores, over TLS | Held, but 1,010 attempts timed out in the first half minute. That is unexplained, as is one leaked buffer in gRPC's TLS |
| `2705123` | `bin/test --full` | **Two tests did not pass.** A recount of some 50M edges beside full ingest outlasted its five minutes. T stayed fresh |
| `85af200` | 15 machines of 2 cores. A site was destroyed and retired at 100,000 records/s | Every check held, and T was fresh 18 s after the command |
| `89862e2` | The same machines: a rolling restart, power loss, clocks and a full disk | Each restart cost 3.8 to 7.6 s of staleness. [One bug](bugs/audit-log-on-a-full-disk.md) |

The systemd unit has been checked by `systemd-analyze verify`, but never run. The Grafana dashboard's queries run, but it has not been opened in Grafana.

## Tests that depend on the machine's speed

Running a test on a fraction of a core (`taskset`) has found more races than repeating it did. Three tests still go by the wall clock, and can fail on
a badly overloaded machine: the checker's `PlantedBugTest`, `WarmUpTest`, and the first call of `HostRuntimeTest`. The fault tests judge freshness in real time, so they need an otherwise idle machine.
