# Journal

Why Tercet is as it is: each problem, the options, what was measured, and what went wrong. For how it works today, read
[the architecture](../docs/dev/architecture.md) first. A page describes the code of its time, and [docs/performance.md](../docs/performance.md) has the present figures.
The testers, reviewers and developers in these pages were language models. The code of designs that were not kept is in [experiments](../experiments/README.md).

## The newest decisions

- [narrow-sites](narrow-sites.md): a brake that keeps a link's queue short, and a site that has no way round.
- [erasure-price](erasure-price.md): what a hub's departures cost, and how erasures share each step.
- [where-time-goes](where-time-goes.md): each step of an epoch at the real size, beside its limit, and what stands in the way.
- [real-size](real-size.md#ten-machines-and-forty-after-the-redesign): why ten and forty machines are no faster than before.
- [steady-twins](steady-twins.md): why the real size's slowest parts were cold twins, and racing by spare processors.
- [reading-ahead](reading-ahead.md): how the reads of the sweep and of cold caches left the epoch's path.
- [lane-handover](lane-handover.md): what the slowest epochs waited for, and how a lane changes its leader without a pause.
- [pauses-and-admission](pauses-and-admission.md): working off a pause of T at once.
- [record-cost](record-cost.md): where a record's time goes at the peak, and why no large item is left.
- [large-rounds](large-rounds.md): a fourth look at the core, and why `warm` still loses to Flink.
- [credits-in-bulk](credits-in-bulk.md): an edge between two hubs, and a tally's log of any length.
- [headroom](headroom.md): how status estimates how much more a cluster can take.
- [racing](racing.md): twins that compute side by side, when they do, their rival, and the default number of parts.
- [slow-gateways](slow-gateways.md): how gateways, lanes and a site's gossip leave a machine that stalls or crawls.
- [two-ways-for-credits](two-ways-for-credits.md): how the credits reach T without any one machine.
- [few-rounds](few-rounds.md): an epoch in three rounds.
- [sketches](sketches.md): a shadow site that writes its change log from a bit for each record.
- [lean-tally](lean-tally.md): a tally that touches a subscriber once, and credits in fewer bytes.
- [one-reading](one-reading.md): a sweep that reads the graph once in a period, and the pause after a long stop.
- [rows-for-lookups](rows-for-lookups.md): why the files keep their code, and what the cache gained.
- [sifted-rows](sifted-rows.md): where the core's time goes on `kronecker` and `warm`, and why bitmaps did not help.
- [gossip-of-changes](gossip-of-changes.md): what grew with the square of the machines, and what still does.
- [hand-offs](hand-offs.md): why neither the JVM's options nor fewer hand-offs halved the fixed cost.
- [second-site-pace](second-site-pace.md): when lanes slow down for a site that keeps losing ground.
- [investigating](investigating.md), [days](days.md) and [slow-rings](slow-rings.md): questions, surges and alerts over days and weeks.
- [format-11](format-11.md): the rules by which several redesigns share one upgrade.
- [lowered-dates](lowered-dates.md): first calls that come last raise their alerts, and open alerts follow them.
- [rings-amid-growth](rings-amid-growth.md): fast growth excuses only the kinds of group that it brings in numbers.
- [kafka-offsets](kafka-offsets.md): the cluster keeps each partition's offset with its batches.
- [kafka-replays](kafka-replays.md): whose an offset is, which messages may be repeats, and whether a log is still the same.
- [voter-detours](voter-detours.md): voters reach each other through other voters.
- [sudden-load](sudden-load.md): a sudden load gets its first second on trust.
- [stragglers](stragglers.md): a yardstick for slow machines, and how rented ones really stall.
- [cost-yardstick](cost-yardstick.md): what a record costs by stage and by kind of traffic, and the baselines of `3cb1708c`.
- [token-issues](token-issues.md): telling older tokens from newer ones without a clock.
- [one-spelling](one-spelling.md): what a request means by digits that files save in another spelling.
- [plain-files](plain-files.md): reading what is plain, and refusing the rest.

## Eight pages to read first

1. [alternatives](alternatives.md): what Tercet takes from ZooKeeper and BookKeeper, and why it is not Kafka with Flink.
2. [placement](placement.md): which site counts which triangles, which is the idea that saves the long links.
3. [order](order.md): why each triangle counts exactly once.
4. [log](log.md): what an acknowledgement rests on.
5. [shard-files](shard-files.md): how a graph larger than memory is stored and counted.
6. [admission](admission.md): how refusing batches keeps T fresh.
7. [simulation](simulation.md): how faults are tested, and what that cannot see.
8. [cost-of-fixes](cost-of-fixes.md): what robustness has cost in speed and disk.

## Decisions, along the data's path

- [security](security.md): who gets in at the HTTP door, and how much they may hold.
- [single-sign-on](single-sign-on.md): signing in without a key on the nodes, and replacing keys while they run.
- [service-look-ups](service-look-ups.md): 20,000 single look-ups a second beside counting.
- [rolling-restarts](rolling-restarts.md): what callers see while nodes restart one by one.
- [changes-feed](changes-feed.md): listing changed counts without storing anything for it.
- [cluster-format](cluster-format.md): changing the format without a stop, with a way back.
- [containers](containers.md): an image without a daemon, and nodes behind forwarded addresses.
- [routine](routine.md): warnings of expiring tokens and stalled sources, and dry runs.
- [local-password](local-password.md): keeping a machine's other users out of a local cluster.
- [admission](admission.md): refusing by work in flight, and only when refusing helps.
- [admission-by-debt](admission-by-debt.md): admission as one debt against a measured capacity, which was merged and taken out again.
- [seen-counted](seen-counted.md): letting a lane take only what it has seen counted, which is not merged yet.
- [files-as-they-come](files-as-they-come.md): reading real call-record files without misreading a number.
- [kafka-topics-as-they-come](kafka-topics-as-they-come.md): finding a message's schema, and telling a bad message from a misread topic.
- [kafka-quiet-partitions](kafka-quiet-partitions.md): one batch for many partitions, which any consumer can replay in part.
- [exports](exports.md): a whole table at one T, and what happens when that takes too long.
- [upgrades](upgrades.md): versions, formats, testing an upgrade, and what a node's class path holds.
- [encoding](encoding.md): packing edges to fit the budget of the long links.
- [log](log.md): a lane's log as a list of ledgers, and how a new writer ends the last one.
- [old-disks](old-disks.md): voters and bookies that come back with an old disk and cannot tell.
- [finding-the-cluster](finding-the-cluster.md): how a starting node finds the present voters, and when it may found a cluster.
- [digest-mismatch](digest-mismatch.md): why a sound voter can log that error of ZooKeeper.
- [disk-errors](disk-errors.md): what a node does about an I/O error.
- [file-labels](file-labels.md): how every file names its cluster, owner and format.
- [repair](repair.md): scrubbing, and repairing damage piece by piece.
- [placement](placement.md): which site counts which triangles.
- [routing](routing.md): what the plan buys on the links, and its hedge against traffic without locality.
- [mesh](mesh.md): going round a broken path between two nodes, and round a starved link sooner.
- [late-sites](late-sites.md): when a site that trails waits for its own results, and when it turns to the other site's.
- [copying-shadow](copying-shadow.md): when a shadow site copies instead of computing, and the sample that still checks the home site.
- [slow-machines](slow-machines.md): how work leaves a node that is slow or is told to stop.
- [fixed-cost](fixed-cost.md): what an idle cluster costs, and how it came to need fewer timers, turns and messages.
- [calls](calls.md): why frames on Netty replaced gRPC.
- [link-health](link-health.md): one view of which links work, with one backoff.
- [striping](striping.md): carrying the full rate over links that lose packets.
- [order](order.md): the order of edges that lets each triangle count once.
- [layout](layout.md): how the first core split and stored a site's graph.
- [leaders](leaders.md): which replicas compute an epoch, and how they agree on where to start without a lock.
- [larger-epochs](larger-epochs.md): the fixed price of an epoch, coarse stamps, and the cures for an overload that did not work.
- [beyond-memory](beyond-memory.md): fewer and larger reads, a shadow site that stands by, and three kinds of cache.
- [strands](strands.md): several threads in a part without changing a stored byte, and why one machine is still slower than it was.
- [large-sites](large-sites.md): what grows with the square of the machines, and why 150 of them were half idle.
- [failover](failover.md): where the seconds go when a machine dies, and what shortened them.
- [backup](backup.md): a backup as plain numbers, read while T moves on, and a restore that counts nothing again.
- [replicas](replicas.md): a replica as a log and files, and one way to fill it, whatever it lacks.
- [shard-files](shard-files.md): the graph in immutable files on disk, the steps of an epoch, hubs, and what they cost.
- [layers](layers.md): a shard's changes packed and saved, so that a start need not replay them.
- [replicas-plan](replicas-plan.md): the plan and the invariants behind layers, storing replicas and a backup by parts.
- [bounded-heap](bounded-heap.md): what an epoch may hold, so that no acknowledged batch kills every replica that replays it.
- [backup-by-parts](backup-by-parts.md): a backup from each part's own node, in drafts that move along with T.
- [costly-batches](costly-batches.md): refusing a batch that would hold T back by itself.
- [credits](credits.md): sending credits to a subscriber's home, against gathering partial counts for each question.
- [tally](tally.md): totals and their history; repairing them piece by piece; letting subscribers leave.
- [pass-speed](pass-speed.md): where a cluster's cores go, a tenth off the pass, and the many guesses that gained nothing.
- [pass-loops](pass-loops.md): a further fifth off the core, how to measure small gains on a busy machine, and why the Vector API did not pay.
- [tally-speed](tally-speed.md): what a row of credits costs, its roofline, and each step that halved it.
- [storing-replicas](storing-replicas.md): a site's second graph only stores; who wakes, how long that takes, and a rule that fed back on itself.
- [tally-twins](tally-twins.md): a site's second tally takes the first one's entries, once the other site has confirmed them.
- [reading-the-past](reading-the-past.md): listings at T from a graph that has moved on, with hubs and departures.
- [read-budget](read-budget.md): the threads that all questions share, so that they cannot stop counting.
- [who-reserves](who-reserves.md): how reads of rows, bodies and replies reserve the heap, and every route's quota.
- [restart](restart.md): snapshots of the graph, and why loading it could not be made much faster.
- [retention](retention.md): an age beside each edge, and a sweep that all parts agree on without talking.
- [entries](entries.md): an age and a date that ride with each edge, and how old files open without a conversion.
- [success-that-was-not](success-that-was-not.md): what tokens, backups, backfills, erasures and retention do so that a command which succeeds has done its work.
- [erasure](erasure.md): erasing a hub in steps, and knowing that its bytes are gone.
- [surges](surges.md): the exact top subscribers of any window.
- [rings](rings.md): finding dense groups without searching the whole graph.
- [alert-ranking](alert-ranking.md): ranking groups by surprise, and how many rings that finds.
- [dated-alerts](dated-alerts.md): rings of an hour or a day at the full rate, by clues from the passes and the dates of calls.
- [scans-at-the-real-rate](scans-at-the-real-rate.md): ranked leads, resting groups and few dates, so that a scan gets through 500,000 new edges.
- [call-times](call-times.md): reading the time of a call from files and Kafka, and the sorting that it once needed.
- [first-calls](first-calls.md): an edge gets the date of its earliest call, in whatever order the records come.
- [alert-store](alert-store.md): keeping alerts at two sites with no leader, and knowing a backfill.
- [console](console.md): a console built round the inbox, and how forty analysts share it.
- [capacity](capacity.md): what an overload, a restart and a site's return cost, and why.
- [catching-up](catching-up.md): what the other sites do while one is down, and how it replays.
- [moves](moves.md): adding, removing and replacing nodes without a recount; shadow sites; and the generations that came before.
- [new-triples](new-triples.md): copying classes between duties inside the epochs, so that a new plan needs no recount and races with nothing.
- [sites-and-prefixes](sites-and-prefixes.md): adding a site as a retired one; moving a region; how a prefix was moved, and why that was removed.
- [sizing](sizing.md): the unit costs behind `tercet plan`.

## Evidence

- [evidence](evidence.md): what has been checked, how, and with what result.
- [promise-checks](promise-checks.md): each check of the promises under load, and how it judges.
- [workloads](workloads.md): reference traffic, and knowing that a run too large to store was right.
- [settled](settled.md): a graph after months, at any size, and how its counts are checked while edges depart.
- [settled-speed](settled-speed.md): what held the rate on a settled graph back, and what each cure gained.
- [real-size](real-size.md): 900 million subscribers on 120 machines, and ten machines against forty.
- [past-runs](past-runs.md): every measured run up to `7af7dd32`, on one machine and on many.
- [flink-peer](flink-peer.md): the counting core against a hand-written Flink job.
- [one-machine](one-machine.md): where a local cluster's cores went, and how most of the loss was won back.
- [kernel-speed](kernel-speed.md): what made the kernel faster, and what did not.
- [bottlenecks](bottlenecks.md): where the limit was, as it moved.
- [cold-start](cold-start.md): full load on JVMs that have only just started.
- [first-performance](first-performance.md): rates, sizes and recoveries of the version that kept its graph in memory.
- [baseline](baseline.md): the first whole version against a later one.
- [local-links](local-links.md): distant sites on one machine.
- [test-schedule](test-schedule.md): running every test on one machine at once, without starving the real clusters.
- [simulation](simulation.md): whole clusters under seeded faults, and what that cannot see.
- [planted-in-storage](planted-in-storage.md): bugs that could lose data, and the tests that notice them.

## Bugs

- [bugs](bugs/README.md): a page for each bug, by mechanism.
- [cost-of-fixes](cost-of-fixes.md): what the fixes of January 2027 cost in speed, availability, disk and formats.
