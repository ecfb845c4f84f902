# Journal

Why Tercet is as it is: each problem, the options, what was measured, and what went wrong. For how it works today, read
[the architecture](../docs/architecture.md) first. For why it is not Kafka with Flink, read [alternatives](../docs/alternatives.md).

## Decisions, along the data's path

- [security](security.md): who gets in at the HTTP door, and how much they may hold.
- [local-password](local-password.md): keeping a machine's other users out of a local cluster.
- [admission](admission.md): refusing by work in flight, and only when refusing helps.
- [files-as-they-come](files-as-they-come.md): reading real call-record files without misreading a number.
- [exports](exports.md): a whole table at one T, and what happens when that takes too long.
- [upgrades](upgrades.md): versions, formats, testing an upgrade, and what a node's class path holds.
- [encoding](encoding.md): packing edges to fit the budget of the long links.
- [log](log.md): a lane's log as a list of ledgers, and how a new writer ends the last one.
- [old-disks](old-disks.md): voters and bookies that come back with an old disk and cannot tell.
- [disk-errors](disk-errors.md): what a node does about an I/O error.
- [file-labels](file-labels.md): how every file names its cluster, owner and format.
- [repair](repair.md): scrubbing, and repairing damage piece by piece.
- [placement](placement.md): which site counts which triangles.
- [routing](routing.md): what the plan buys on the links, and its hedge against traffic without locality.
- [mesh](mesh.md): going round a broken path between two nodes, and round a starved link sooner.
- [link-health](link-health.md): one view of which links work, with one backoff.
- [striping](striping.md): carrying the full rate over links that lose packets.
- [order](order.md): the order of edges that lets each triangle count once.
- [layout](layout.md): how the first core split and stored a site's graph.
- [leaders](leaders.md): which replicas compute an epoch, and how they agree on where to start without a lock.
- [larger-epochs](larger-epochs.md): the fixed price of an epoch, coarse stamps, and the cures for an overload that did not work.
- [beyond-memory](beyond-memory.md): fewer and larger reads, a shadow site that stands by, and three kinds of cache.
- [strands](strands.md): several threads in a part without changing a stored byte, and why one machine is still slower than it was.
- [large-sites](large-sites.md): what grows with the square of the machines, and why 150 of them were half idle.
- [failover](failover.md): where the seconds go when a machine dies, and what did not shorten them.
- [backup](backup.md): a backup as plain numbers, read while T moves on, and a restore that counts nothing again.
- [replicas](replicas.md): a replica as a log and files, and one way to fill it, whatever it lacks.
- [shard-files](shard-files.md): the graph in immutable files on disk, the steps of an epoch, hubs, and what they cost.
- [bounded-heap](bounded-heap.md): what an epoch may hold, so that no acknowledged batch kills every replica that replays it.
- [costly-batches](costly-batches.md): refusing a batch that would hold T back by itself.
- [credits](credits.md): sending credits to a subscriber's home, against gathering partial counts for each question.
- [tally](tally.md): totals and their history; repairing them piece by piece; letting subscribers leave.
- [reading-the-past](reading-the-past.md): listings at T from a graph that has moved on, with hubs and departures.
- [read-budget](read-budget.md): the threads that all questions share, so that they cannot stop counting.
- [restart](restart.md): snapshots of the graph, and why loading it could not be made much faster.
- [retention](retention.md): an age beside each edge, and a sweep that all parts agree on without talking.
- [success-that-was-not](success-that-was-not.md): what tokens, backups, backfills, erasures and retention do so that a command which succeeds has done its work.
- [erasure](erasure.md): erasing a hub in steps, and knowing that its bytes are gone.
- [surges](surges.md): the exact top subscribers of any window.
- [rings](rings.md): finding dense groups without searching the whole graph.
- [alert-ranking](alert-ranking.md): ranking groups by surprise, and how many rings that finds.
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
- [workloads](workloads.md): reference traffic, and knowing that a run too large to store was right.
- [flink-peer](flink-peer.md): the counting core against a hand-written Flink job.
- [one-machine](one-machine.md): where a local cluster's cores went, and how most of the loss was won back.
- [kernel-speed](kernel-speed.md): what made the kernel faster, and what did not.
- [bottlenecks](bottlenecks.md): where the limit was, as it moved.
- [cold-start](cold-start.md): full load on JVMs that have only just started.
- [first-performance](first-performance.md): rates, sizes and recoveries of the version that kept its graph in memory.
- [baseline](baseline.md): the first whole version against a later one.
- [local-links](local-links.md): distant sites on one machine.
- [simulation](simulation.md): whole clusters under seeded faults, and what that cannot see.
- [planted-in-storage](planted-in-storage.md): bugs that could lose data, and the tests that notice them.

## Bugs

- [A node with a full disk told analysts that they were asking too much](bugs/audit-log-on-a-full-disk.md)
- [An analyst could erase the audit log in seconds](bugs/audit-log-pushed-out.md)
- [A loader that restarted hid other producers' rings](bugs/backfill-hid-rings.md)
- [Batches hung at a stuck lane and at a paused node](bugs/batches-that-hung.md)
- [A bookie took passing I/O errors for damage](bugs/bookie-took-io-errors-for-damage.md)
- [A node halted when it called one that had just been removed](bugs/call-to-a-removed-node.md)
- [A node with a new host kept its old certificate](bugs/certificate-for-the-old-host.md)
- [New machines made the quorum of clocks too small](bugs/clock-quorum-after-growth.md)
- [Idle connections could lock a node's clients out for ten minutes](bugs/crowd-that-never-left.md)
- [One bad bit cost a whole tally, with all its history](bugs/damage-cost-a-whole-tally.md)
- [A node that started under load could hang for good](bugs/deadlock-while-starting.md)
- [Ten seconds without file descriptors stopped a TLS cluster for good](bugs/descriptors-stopped-a-tls-cluster.md)
- [A move took away a site's ability to count](bugs/duty-left-part-by-part.md)
- [ZooKeeper's election did not settle behind a proxy](bugs/election-behind-a-proxy.md)
- [An empty replica hid what T was waiting for](bugs/empty-replica-hid-a-wait.md)
- [An empty replica passed for a verified copy](bugs/empty-replica-verified.md)
- [An empty voter was taken as a witness at a cold start](bugs/empty-voter-as-a-witness.md)
- [Large batches that came together ran a duty out of heap](bugs/epoch-without-a-limit.md)
- [An erased number waited for a scan that never came](bugs/erased-number-waited-for-a-scan.md)
- [One small batch ran a duty out of heap, at every replay](bugs/every-round-was-kept.md)
- [Two damaged replicas could not mend each other](bugs/files-that-could-not-mend-each-other.md)
- [A replica never caught up after its log was trimmed under a rewind](bugs/trimmed-under-a-rewind.md)
- [The overload test failed on a machine that was too fast to be overloaded](bugs/flood-that-was-absorbed.md)
- [A follower stopped copying credits, and never caught up](bugs/follower-without-credits.md)
- [One wrong data folder destroyed the registry](bugs/foreign-voter-won-the-election.md)
- [A full disk made a bookie drop acknowledged entries](bugs/full-disk-flush.md)
- [While catching up, gateways fetched the same feeds again and again](bugs/gateway-fetched-again.md)
- [Two good replicas gave themselves up to copy a damaged one](bugs/good-copies-given-up.md)
- [A change of `history_s` made subscribers read as zero](bugs/history-changed-answers.md)
- [Replicas gave up history that a peer still had](bugs/history-given-up-too-soon.md)
- [T waited for a home that its shadow had long passed](bugs/home-behind-narrow-links.md)
- [A change of plan ran out of heap on one quiet hub](bugs/hub-copied-in-one-step.md)
- [A node halted when another site lost a node](bugs/index-into-a-shrunk-site.md)
- [Ingest stopped while T was catching up](bugs/ingest-stopped-while-catching-up.md)
- [A site's return made every site refuse batches](bugs/return-flooded-the-links.md)
- [Four seconds without a file descriptor deleted the graph](bugs/io-error-taken-for-damage.md)
- [A node took a lane whose receipts it could not reach](bugs/lane-taken-from-a-relayed-leader.md)
- [A lane waited for ever for a node of a retired site](bugs/lane-waited-for-a-retired-node.md)
- [One large epoch looked like a dead link](bugs/large-epoch-looks-like-silence.md)
- [The checker held the last count against a later recount](bugs/last-count-judged-too-late.md)
- [T leapt on busy machines, and was stale again after it had been fresh](bugs/leaps-of-t.md)
- [A node removed itself and told nobody](bugs/leaver-told-nobody.md)
- [A listing could show a triangle that closed after its watermark](bugs/listing-across-twins.md)
- [A hub's listing crawled while T was frozen](bugs/listing-at-a-frozen-t.md)
- [A look-up waited at a lane that had just moved](bugs/look-up-at-a-fenced-lane.md)
- [Fifty look-ups of the past froze T](bugs/look-ups-froze-t.md)
- [A lane that had lost both copies of its end went on as if nothing had happened](bugs/lost-end-of-a-lane.md)
- [A lane asked twice for the same loss to be accepted](bugs/loss-accepted-twice.md)
- [Three ways in which a first-seen log was misjudged](bugs/lost-end-of-a-log.md)
- [The next leader forgot that receipts had been lost](bugs/lost-receipts-were-forgotten.md)
- [No test noticed when the fsync was removed](bugs/missing-fsync-unnoticed.md)
- [A lane that moved during an overload was taken for idle](bugs/moved-lane-taken-for-idle.md)
- [After a retirement under load, moves showed nothing left and did not end](bugs/moves-with-nothing-left.md)
- [An order for other triples always came second](bugs/order-that-always-came-second.md)
- [Status said redundant before a new voter knew that it was one](bugs/voter-that-did-not-know.md)
- [With no wide path, T fell more than 15 s behind](bugs/narrow-everywhere.md)
- [A new site's lane seemed to have lost the end of its log](bugs/new-site-seems-to-have-lost-its-log.md)
- [An added site gave no local answers while it was cut off](bugs/new-site-without-answers.md)
- [A node deleted every folder that the registry did not name](bugs/old-generation-deleted-on-sight.md)
- [One bad record cost a whole log, and nobody looked for it](bugs/one-bad-record-cost-a-whole-log.md)
- [`cluster up` sometimes took its own new process for a stranger](bugs/one-byte-command-line.md)
- [One full disk kept T frozen after a retirement](bugs/one-twin-holds-up-a-recount.md)
- [A node died under overload, and its lane's next leader took everything](bugs/overload-and-a-death.md)
- [An overload after an outage kept T stale](bugs/overload-kept-t-stale.md)
- [One analyst's searches looked like a lost site to everybody](bugs/overload-reported-as-a-lost-site.md)
- [A node that loses only some of its peers](bugs/partial-partitions.md)
- [A log kept going back to the partner that had just failed](bugs/partner-that-just-failed.md)
- [Readers went on waiting for a node that everybody knew was gone](bugs/patience-with-the-dead.md)
- [A killed node could not start again: its port was taken](bugs/port-taken-while-down.md)
- [A link that stayed starved made T late again and again](bugs/probing-with-real-traffic.md)
- [Receipts could block all of a lane's producers](bugs/receipts-that-blocked-a-lane.md)
- [A recount or a backlog ran past the memory budget](bugs/recount-past-the-budget.md)
- [A recount starved the generation that answers](bugs/recount-starves-the-answers.md)
- [A shard that was loaded again during its rewrite was never rewritten again](bugs/reloaded-during-a-rewrite.md)
- [A repair made a reader believe that receipts were lost](bugs/repair-under-a-reader.md)
- [A replan froze T on idle machines](bugs/replan-waits-for-a-dead-generation.md)
- [A node's restart made a healthy node at another site give up its lane](bugs/restart-taken-for-a-broken-path.md)
- [A restore could undo erasures in two ways](bugs/restore-undid-erasures.md)
- [A restart with clocks that were minutes ahead deleted edges](bugs/restart-with-wrong-clocks.md)
- [Restoring a site stopped T until its nodes had started](bugs/restored-before-it-ran.md)
- [A site could be retired while it had the last copy of a part](bugs/retiring-the-last-copy.md)
- [A rewind took a node past its memory budget](bugs/rewind-past-the-budget.md)
- [A rewind left no memory for the caches, and T stood for minutes](bugs/rewind-starved-the-caches.md)
- [A rewind counted its way back to 1970](bugs/rewind-to-1970.md)
- [Leaders that had rewound waited for ever, and T with them](bugs/rewound-behind-the-archive.md)
- [A rewrite began without room to finish](bugs/rewrite-filled-the-disk.md)
- [Bookies trusted a registry that had been rolled back](bugs/rolled-back-registry.md)
- [A change of plan never got to its next stage](bugs/sample-outlasted-the-history.md)
- [One flipped bit in a scratch file gave a wrong answer](bugs/scratch-files-unchecked.md)
- [Scrubs read new shard files from the page cache](bugs/scrub-by-the-old-name.md)
- [The scrubber vouched for shard files that a restart would not find](bugs/scrub-through-an-open-handle.md)
- [The end of a log lay in a file that was set aside, and nobody looked](bugs/set-aside-end-not-sought.md)
- [A site that holds no edges never caught up](bugs/site-that-holds-nothing.md)
- [Slow readings pushed the time ahead, and T into the future](bugs/slow-readings-pushed-the-time-ahead.md)
- [Readers stayed with a stalled replica that was less than a second behind](bugs/stalled-twin-just-behind.md)
- [T fell 35 s behind when no link was wide enough](bugs/starved-links.md)
- [The scrubs of voters and bookies read the page cache](bugs/storage-scrub-read-the-cache.md)
- [T stood still when one replica was down and the other had lost its totals](bugs/stuck-beside-a-dead-twin.md)
- [A swapped disk gave wrong answers, and the alarm did not stop them](bugs/swapped-disk.md)
- [A tally's copy started again and again, and kept every attempt](bugs/tally-copy-outlasted-the-log.md)
- [Two limits that a tally would have reached with age](bugs/tally-limits.md)
- [A tally that had lost its oldest file halted its node](bugs/tally-lost-its-oldest-file.md)
- ["Token nils is revoked", and it still worked](bugs/tokens-that-could-not-be-revoked.md)
- [Success that was reported, and not done](bugs/success-reported-too-early.md)
- [A crash during its very first write kept a new node out for good](bugs/torn-identity.md)
- [After a cold start, two sites believed the wrong one of their two clocks](bugs/two-clocks-after-a-cold-start.md)
- [Local clusters that started together could choose the same ports](bugs/two-clusters-one-block.md)
- [Files and Kafka counted the wrong person](bugs/two-parsers.md)
- [A backup copied over a data folder mixed two snapshots](bugs/two-snapshots-mixed.md)
- [Status was redundant while a replica synced nothing](bugs/unsynced-shadow-passed.md)
- [Settings that passed validation stopped every node](bugs/valid-settings-could-not-be-founded.md)
- [T would have stopped for good after some years](bugs/version-wraps.md)
- [One flipped bit on one voter lost an acknowledged edge](bugs/voter-fell-back-to-an-old-snapshot.md)
- [Status did not say what it was waiting for](bugs/waits-without-a-name.md)
- [T went on for seconds after a site was lost](bugs/watermark-passed-a-lost-site.md)
- [A minority of wrong clocks stopped ingest for a year](bugs/wrong-clocks-in-a-split.md)
