# Bugs, by mechanism

Each page says how a bug showed, what caused it, how it was fixed and which test shows it. [The README](../../README.md#known-issues) lists the open ones.

## Lanes, their logs and receipts

- [A node halted after a pause, since every site seemed to be away](pause-made-every-site-away.md)
- [A handover leaves batches without a producer in doubt](handover-leaves-batches-in-doubt.md)
- [After a loss of power, a lane waits for a machine that held only its spare](absent-spare-stops-a-lane.md) (**open**)
- [Accepting a lane's loss halted the nodes, or did nothing](accepted-loss-halted-nodes.md)
- [Batches hung at a stuck lane and at a paused node](batches-that-hung.md)
- [A bookie took passing I/O errors for damage](bookie-took-io-errors-for-damage.md)
- [A busy node replied to batches after 6 s](busy-node-replied-late.md)
- [A dead link, and later a dead leader, stopped a site's named batches](copy-behind-a-dead-link.md)
- [One node's death beside another's restart stopped a lane](death-beside-a-restart.md)
- [An erasure could be stamped long after it had ended in doubt](erasure-delayed-on-its-way.md)
- [A lane's last batches vanish unnoticed if every copy of its log is put back](every-copy-of-a-lane-is-old.md) (**open**)
- [A bookie went on confirming entries into a folder that had been deleted](folder-replaced-under-a-bookie.md)
- [A look-up said 404 for a batch that its site had forgotten](forgotten-batch-is-denied.md)
- [A full disk made a bookie drop acknowledged entries](full-disk-flush.md)
- [A node took a lane whose receipts it could not reach](lane-taken-from-a-relayed-leader.md)
- [A lane waited for ever for a node of a retired site](lane-waited-for-a-retired-node.md)
- [One node's death can close every lane while T is fresh](lanes-filled-behind-a-dead-shadow.md)
- [A lane's log was ended without its one intact copy](log-ended-without-its-intact-copy.md)
- [A look-up waited at a lane that had just moved](look-up-at-a-fenced-lane.md)
- [A lane asked twice for the same loss to be accepted](loss-accepted-twice.md)
- [One lost entry took a lane's last batches with it](hole-ended-a-lane.md)
- [A lane that had lost both copies of its end went on as if nothing had happened](lost-end-of-a-lane.md)
- [Three ways in which a first-seen log was misjudged](lost-end-of-a-log.md)
- [The next leader forgot that receipts had been lost](lost-receipts-were-forgotten.md)
- [No test noticed when the fsync was removed](missing-fsync-unnoticed.md)
- [A new site's lane seemed to have lost the end of its log](new-site-seems-to-have-lost-its-log.md)
- [A log kept going back to the partner that had just failed](partner-that-just-failed.md)
- [A pause while a lane chose its bookies halted the node](pause-while-choosing-bookies.md)
- [A batch with another request behind it was saved after its denial](pipelined-batch-saved-after-its-denial.md)
- [A raised `backlog_mb` was shown, but ignored](raised-backlog-was-ignored.md)
- [A look-up denied a batch that was counted](receipts-aged-during-a-stop.md)
- [The copy of a lane's receipts flooded a narrow link](receipts-flooded-a-narrow-link.md) (**open**)
- [After one restart, two nodes' deaths stopped a site's named batches](receipts-kept-two-copies.md)
- [A lane's receipts stayed at the site that had stood in for it](receipts-left-at-a-stand-in.md)
- [Receipts could block all of a lane's producers](receipts-that-blocked-a-lane.md)
- [A dead node could not be removed while a lane waited for it](removal-waited-for-a-dead-leader.md)
- [A repair made a reader believe that receipts were lost](repair-under-a-reader.md)
- [All counting stopped while the host of a retired site's lanes was down](retired-lanes-at-an-absent-host.md)
- [A site that returned took the lanes of a healthy one](returning-site-took-a-lane.md)
- [A batch was saved after a look-up had denied it](saved-after-its-denial.md)
- [A slow disk was blamed on a sound machine at another site](slow-disk-blamed-on-the-partner.md)
- [Slow neighbours kept taking a lane from each other](slow-neighbours-fenced-each-other.md) (**open**)
- [Without a quorum, the death of a spare's node stops its lane](spare-dies-without-a-quorum.md) (**open**)
- [A takeover stopped reading the spare that it had waited for, and acknowledged batches vanished](takeover-left-the-returning-spare.md)
- [At a site that was cut off, a batch's reply took 10 s](three-deadlines-for-one-batch.md)
- [Two bad disks could end a lane's log while its spare was down](two-old-disks-beside-an-absent-spare.md)
- [A look-up cannot always tell that a batch is unsaved](unsaved-batch-gets-410.md)
- [Acknowledged edges vanished while status said fresh and redundant](vanished-ledger.md)
- [A slow node replied to a large batch after 5.8 s](weighing-had-no-deadline.md)
- [A batch with offsets was checked less than a producer's](batches-with-offsets-were-checked-less.md)
- [One producer's offsets could hold T back, or fill the disks](offsets-could-stop-t-or-fill-disks.md)
- [A dated Kafka source sent more batches than a site keeps receipts for](dated-source-used-up-the-receipts.md)
- [A returning site read its receipts one ledger at a time](receipts-read-one-ledger-at-a-time.md)
- [Two nodes that swapped addresses got each other's copies](swapped-addresses.md)
- [A removal left a node that could not start again](removal-leaves-too-small-a-heap.md)
- [T freezes while a site's only live node is one that is leaving](leaving-node-takes-no-lane.md)
- [Alerts cannot change while only one site has a node that is staying](leaving-nodes-keep-no-alerts.md)

## Voters and the registry

- [Voters behind a long detour had no leader for 18 to 35 s](election-behind-a-long-detour.md)
- [A rollback to copies of a stopped cluster raised no alarm](cold-copy-raised-no-alarm.md)
- [ZooKeeper's election did not settle behind a proxy](election-behind-a-proxy.md)
- [An empty voter was taken as a witness at a cold start](empty-voter-as-a-witness.md)
- [One wrong data folder destroyed the registry](foreign-voter-won-the-election.md)
- [A voter with a full disk holds up a cold start](full-voter-holds-up-a-cold-start.md)
- [A voter went on with its log after a failed write](voter-went-on-after-a-failed-write.md)
- [With a site retired and two more faults, sites went up to 48 s without an answer](gaps-with-a-site-retired.md) (**open**)
- [A voter logged a wrong password when its caller had only hung up](hang-up-logged-as-a-wrong-password.md)
- [After a retirement, a joining voter and one other made no quorum](joiner-counted-vacant-seats.md)
- [A joining voter and one old disk rolled the registry back](joiner-elected-an-old-disk.md)
- [A joining voter hid a restore, and one old disk rolled the registry back](joiner-hid-a-restore.md)
- [A joining voter that missed a restore ignored the restored voter](joiner-missed-a-restore.md)
- [On one lagging voter's word, an old disk rolled the registry back](lagging-voter-spoke-for-an-old-disk.md)
- [Lanes filled while a retired site's replicas were made again](lanes-filled-after-a-retirement.md)
- [A node went on running after a rollback had been proved](last-node-missed-the-rollback-alarm.md)
- [A node that was left over from an old cluster froze the new one](leftover-node.md)
- [Status did not name the voters that a quorum lacked](missing-voters-were-not-named.md)
- [An old copy of a voter that had run beat the newest disks](old-copy-that-has-run.md)
- [Another cluster's folder was changed before it was refused](refused-folder-was-changed.md)
- [A node that refused its heap had already made T wait for its site](refused-node-froze-t.md)
- [A voter that had begun to rejoin on a full disk kept the others from starting](rejoining-voter-on-a-full-disk.md)
- [The remedy for a rollback left an old copy in place](remedy-left-an-old-copy.md)
- [A node that had been removed was the last to hear of it](removed-voter-had-not-heard-yet.md)
- [After a retirement, one voter's restart stopped the cluster](restart-after-a-retirement.md)
- [A voter that restarted beside an absent one formed no quorum](restart-beside-an-absent-voter.md)
- [A voter that crashed while it rejoined counted as empty](restart-emptied-a-voter.md)
- [An abandoned retirement was carried out after a restore had succeeded](restore-did-not-call-off-a-retirement.md)
- [A site that was restored beside a dead voter did no work](restored-node-only-votes.md)
- [A site that was restored before its nodes had started cost the quorum its slack](restored-seat-without-its-voter.md)
- [A needed voter exited when another node of its restored site joined](restored-voter-exits-while-needed.md)
- [Retiring a live site beside a dead voter stopped the cluster](retired-site-took-a-needed-vote.md)
- [With retired sites, one voter's death stopped the cluster](retired-sites-keep-their-seats.md)
- [T goes back while only machines that were rolled back are running](rollback-that-no-running-node-has-seen.md) (**open**)
- [Bookies trusted a registry that had been rolled back](rolled-back-registry.md)
- [A corrected round trip kept a voter out for good](round-trip-unseated-a-voter.md)
- [A leader of the registry that stalled again and again stopped T everywhere](stuttering-leader.md)
- [T and the count went back with the voters](t-went-back-with-the-voters.md)
- [A crash during its very first write kept a new node out for good](torn-identity.md)
- [`trustVoterDisk` stayed on after the start for which it was given](trust-that-outlasted-its-start.md)
- [T would have stopped for good after some years](version-wraps.md)
- [Under TLS, a voter with a new IP address stayed outside the quorum](voter-at-a-new-address.md)
- [One flipped bit on one voter lost an acknowledged edge](voter-fell-back-to-an-old-snapshot.md)
- [A restarted voter gave up its memory while a witness was out of reach](voter-gave-up-its-memory.md)
- [A former voter could vote at once on a disk that was out of date](voter-resumed-after-its-successor.md)
- [Status said redundant before a new voter knew that it was one](voter-that-did-not-know.md)
- [A voter that had missed a site's restore kept a bare majority without a quorum](voter-that-missed-a-restore.md)
- [A voter that was asked while it waited later spoke for an old disk](waiting-voter-forgot-a-move.md)
- [A node waited for voters that only its file named](file-names-the-wrong-voters.md)
- [New machines founded an empty cluster of their own](new-machines-found-their-own-cluster.md) (**open**)
- [Replacing all machines still has three faults](new-machines-before-their-replan.md)
- [A replaced machine that booted shut its successor out](replaced-machine-returns.md)
- [An interrupted `tercet found` made every replan fail](interrupted-founding-blocked-a-replan.md)

## The graph, the tallies and their files

- [A damaged shard began a false dispute](damage-began-a-false-dispute.md)
- [A storing replica looped for ever](sums-ran-past-the-log.md)
- [A backfill raised alerts without a warning when its node stopped](backfill-marked-too-late.md)
- [After a start, the caches took the room of tallies that were still loading](caches-took-the-room-of-tallies.md)
- [The simulation demanded a change of nodes while most voters had no power](change-demanded-without-a-quorum.md)
- [One bad bit cost a whole tally, with all its history](damage-cost-a-whole-tally.md)
- [The demo could raise an alert for every planted ring, and never say that it had caught one](demo-never-caught-its-ring.md)
- [A refused drill was let in again once the oldest backup was deleted](drill-was-let-in-again.md)
- [An empty replica passed for a verified copy](empty-replica-verified.md)
- [Status said that a node was decades behind](empty-tally-was-decades-behind.md)
- [A node passed its memory budget when epochs outran the rewrites](epochs-outran-the-rewrites.md)
- [One small batch ran a duty out of heap, at every replay](every-round-was-kept.md)
- [Two damaged replicas could not mend each other](files-that-could-not-mend-each-other.md)
- [A flood in the first 15 s of an outage left T stale after a prompt retirement](flood-as-an-outage-begins.md)
- [A follower stopped copying credits, and never caught up](follower-without-credits.md)
- [Two good replicas gave themselves up to copy a damaged one](good-copies-given-up.md)
- [After a failover, a ring that gained a member was not reopened](growth-unseen-after-a-failover.md)
- [Adding nodes at one site kept a node of another site from starting](heap-check-counted-other-parts.md)
- [A node started with a heap that was too small for its parts](heap-too-small-for-its-parts.md)
- [Replicas gave up history that a peer still had](history-given-up-too-soon.md)
- [A hub that grew during an outage was erased in one step](hub-grew-behind-a-frozen-t.md)
- [Four seconds without a file descriptor deleted the graph](io-error-taken-for-damage.md)
- [The command never tried its later URLs](later-urls-were-never-tried.md)
- [With retention on, a site that stayed away filled the other sites' heaps](leavers-filled-the-heap.md)
- [A long rewind took a node past its memory budget](long-rewind-passes-the-budget.md) (**open**)
- [An erasure that was lost with its lane stayed listed as done](lost-erasure-stays-listed.md)
- [One bad record cost a whole log, and nobody looked for it](one-bad-record-cost-a-whole-log.md)
- [One refusal just before a site's loss was noticed shut a lane for 15 s](one-refusal-hid-an-outage.md)
- [A paused node could carry out an operator's command late](order-carried-out-late.md)
- [A change that failed with `no_quorum` was carried out](refused-change-was-carried-out.md)
- [A shard that was loaded again during its rewrite was never rewritten again](reloaded-during-a-rewrite.md)
- [Two replicas gave way to each other for ever](replicas-gave-way-to-each-other.md)
- [Nothing was answered after a restart that a site of one node missed](restart-without-a-one-node-site.md)
- [A rewind took a node past its memory budget](rewind-past-the-budget.md)
- [A rewind left no memory for the caches, and T stood for minutes](rewind-starved-the-caches.md)
- [A rewind counted its way back to 1970](rewind-to-1970.md)
- [A site that had nearly caught up rewound its whole backlog](rewind-to-late-credits.md)
- [Leaders that had rewound waited for ever, and T with them](rewound-behind-the-archive.md)
- [A rewrite began without room to finish](rewrite-filled-the-disk.md)
- [One flipped bit in a scratch file gave a wrong answer](scratch-files-unchecked.md)
- [Scrubs read new shard files from the page cache](scrub-by-the-old-name.md)
- [The scrubber vouched for shard files that a restart would not find](scrub-through-an-open-handle.md)
- [The end of a log lay in a file that was set aside, and nobody looked](set-aside-end-not-sought.md)
- [A small node passed its memory budget after a start](small-node-passed-its-budget.md)
- [In an overload with very large batches, a producer of small ones was starved](small-producer-starved.md)
- [One long epoch shut every lane](long-epoch-shut-every-lane.md)
- [T went stale when the capacity kept falling in an overload](capacity-that-kept-falling.md)
- [A somewhat slow node handed a graph beyond memory to a neighbour that was slower still](handover-to-a-cold-neighbour.md)
- [T waits for the slowest machine](t-waits-for-the-slowest-machine.md) (**open**)
- [The spills of a rewind filled a disk, and T stayed frozen](spills-filled-the-disk.md)
- [The scrubs of voters and bookies read the page cache](storage-scrub-read-the-cache.md)
- [The manual's steps did not end a dispute in a cluster older than its history](emptied-replica-kept-a-dispute-open.md)
- [Two results of one epoch were forgotten if their finder died](two-results-died-with-their-finder.md)
- [After a restart, a dispute could be ended while graphs still differed](restart-hid-a-dispute.md) (**open**)
- [Once the wrong node of a dispute was emptied, status blamed the right ones](status-blamed-the-right-nodes.md)
- [A swapped disk gave wrong answers, and the alarm did not stop them](swapped-disk.md)
- [A cache that was resized never filled](resized-cache-never-filled.md)
- [A node passed its memory budget while its syncs were slow](cache-waited-for-a-sync.md)
- [A tally's copy started again and again, and kept every attempt](tally-copy-outlasted-the-log.md)
- [Two limits that a tally would have reached with age](tally-limits.md)
- [A tally that had lost its oldest file halted its node](tally-lost-its-oldest-file.md)
- [A replica never caught up after its log was trimmed under a rewind](trimmed-under-a-rewind.md)
- [With an unlucky seed, blocks of consecutive numbers were counted many times more slowly](unlucky-seed.md)
- [A check from before a restart counted as a good copy](check-from-before-a-restart.md)
- [One acknowledged batch ended both sites of a duty, again at every start](credits-filled-the-heap.md)
- [No erasure was ever reported as gone](erasures-never-reported-gone.md)
- ["First call" was a later call, or an erased one](first-call-was-a-later-call.md)
- [A sweep halved the same pages again for every row](pages-halved-again-and-again.md)
- [Searches for rings, or pages of an export, filled the heap side by side](reads-side-by-side-filled-the-heap.md)
- [A hub's edited row, and a neighbour's epochs, were on the heap whole](whole-rows-and-epochs-on-the-heap.md)
- [Earlier calls change no date until 10 s after finalizing](dates-around-finalizing.md)
- [Dates fade behind a T that stands still for over 12 hours](dates-fade-behind-a-frozen-t.md)
- [Replicas could differ in their dates, and nobody would notice](replicas-did-not-compare-dates.md)
- [A retired site begins a dispute after its loss was accepted](retired-site-disputes-an-accepted-loss.md)
- [A dated replay of a topic's history all but stood still](dated-history-crawled.md)

## Admission, overload and expiry

- [With stragglers, the p99 misses its goal in some runs](tail-depends-on-when-a-stall-falls.md) (**open**)
- [Twins keep helping each other on full processors](twins-help-each-other-on-full-processors.md) (**open**)
- [One site with narrow links stopped ingest at every site](narrow-site-stopped-ingest-everywhere.md)
- [Erasing one hub, or a list of numbers, made T minutes old](erasures-had-no-price.md)
- [T crawled over a long stop in which no edge fell due](lull-was-taken-for-free.md)
- [A passing trouble slowed expiry for days](passing-trouble-slowed-expiry-for-days.md)
- [A paused node's old erasure took later records](abandoned-erasure-took-later-records.md)
- [A new cluster on few cores let in more than it could count](cold-lanes-let-in-too-much.md)
- [Encoding the largest batches ran a node out of a small heap](encoding-filled-the-heap.md)
- [A lane's new leader could fill its share of an epoch again](new-leader-filled-an-epoch-again.md)
- [Large batches that came together ran a duty out of heap](epoch-without-a-limit.md)
- [After a restart, expiry made T stale](expiry-after-a-restart.md)
- [After a restore or an upgrade, expiry can make T stale](expiry-after-a-restore.md) (**open**)
- [Under retention, T crosses a long stop slowly](slow-catch-up-under-retention.md)
- [After a restart of all nodes, cold caches make T stale](cold-caches-after-a-restart.md)
- [Turning retention on made T stale, and crowded out ingest](expiry-held-t-back.md)
- [Expiry was paced too late if the edges fell due after the first slack](expiry-paced-too-late.md)
- [The overload test failed on a machine that was too fast to be overloaded](flood-that-was-absorbed.md)
- [After a loss of power everywhere, T is fresh and then stale again](fresh-and-stale-again-after-a-stop.md) (**open**)
- [One retention command could stop T, and run nodes out of heap](hub-expires-in-one-epoch.md) (**open**)
- [An idle cluster that is flooded as it loses a site stays stale after a prompt retirement](idle-cluster-flooded-as-an-outage-begins.md) (**open**)
- [On small machines, `tercet ingest` stopped at a batch that it had cut itself](ingest-stopped-at-its-own-batch.md)
- [Ingest stopped while T was catching up](ingest-stopped-while-catching-up.md)
- [One large batch on a narrow uplink stalled T at every site](large-batch-on-a-narrow-uplink.md)
- [Large batches passed the limit on what an outage lets in](large-batches-as-an-outage-begins.md) (**open**)
- [A paused node's old request undid a later setting](late-setting-undid-a-later-one.md)
- [T leapt on busy machines, and was stale again after it had been fresh](leaps-of-t.md)
- [The least backlog is too much for machines that count very slowly](least-backlog-on-slow-machines.md)
- [A flood of costly records made an idle cluster stale](first-allowance-too-large.md)
- [A lane that moved during an overload was taken for idle](moved-lane-taken-for-idle.md)
- [A node died under overload, and its lane's next leader took everything](overload-and-a-death.md)
- [After an overload during an outage, a retirement left T stale for minutes](overload-during-an-outage.md)
- [An overload after an outage kept T stale](overload-kept-t-stale.md)
- [Batches that could have been buffered were sometimes refused as an outage begins](refusals-as-an-outage-begins.md)
- [A node that restarted while a stuck lane held T refused most batches for a minute](restarted-node-starves-its-lanes.md)
- [Retention could not be turned off after seven changes](retention-could-not-be-turned-off.md)
- [After one short overload, an idle cluster went on refusing a producer of large batches](retries-kept-a-producer-out.md)
- [A new keeper of the tickets let in a second slow batch](new-keeper-admitted-a-second-batch.md)
- [A site whose large batches were all refused kept the other sites' out](refused-site-kept-the-turn.md)
- [Batches that each take seconds to count can make T stale](slow-batch-in-every-lane.md) (**open**)
- [A costly batch can escape the sample that should refuse it](costly-batch-escapes-the-sample.md) (**open**)
- [An idle cluster refused large batches that came together](idle-cluster-refused-large-batches.md)
- [A resent large batch made counting seem fast](resend-was-timed-as-counted.md)
- [A node that returns does not catch up while rewrites limit the cluster](slow-recovery-beyond-memory.md) (**open**)
- [A node that had done its neighbour's work did not catch up after that neighbour's return](survivor-kept-its-neighbours-work.md)
- [Twenty batches of 1,000 records made T 27 to 46 s old](small-batches-among-hubs.md)
- [Many small batches queued on an uplink that had narrowed](small-batches-on-a-narrowing-uplink.md)
- [T is stale for a while if a busy site's links all but close](uplink-that-all-but-closes.md) (**open**)
- [One large batch stalled T if its site's links had only just narrowed](uplink-that-has-just-narrowed.md)

## Moves, plans and shadows

- [After a stop during a change of plan, T crawled](paused-copy-crawled-through-a-stop.md)
- [A change of plan copied faster than its link could carry](copy-flooded-its-link.md)
- [A node halted when it called one that had just been removed](call-to-a-removed-node.md)
- [A change of triples held T back on a graph beyond memory](copy-beyond-memory-held-t-back.md)
- [A dead node was never replaced if its neighbour stood still now and then](dead-node-beside-a-pausing-neighbour.md)
- [One node's death soon after an outage stops T](death-at-a-lone-shadow.md)
- [A site that stood by trailed its home by over a second](standby-followed-itself.md)
- [A move took away a site's ability to count](duty-left-part-by-part.md)
- [A change of plan ran out of heap on one quiet hub](hub-copied-in-one-step.md)
- [A node halted when another site lost a node](index-into-a-shrunk-site.md)
- [The least pace of a copy is too much for very slow machines](least-pace-of-a-copy-on-slow-machines.md)
- [A change of plan on a small graph goes more slowly than it need](small-change-of-plan-is-slow.md) (**open**)
- [A node removed itself and told nobody](leaver-told-nobody.md)
- [After a retirement under load, moves showed nothing left and did not end](moves-with-nothing-left.md) (**open**)
- [Moves filled the disks of healthy nodes](moves-filled-healthy-disks.md)
- [A node deleted every folder that the registry did not name](old-generation-deleted-on-sight.md)
- [One full disk kept T frozen after a retirement](one-twin-holds-up-a-recount.md)
- [An order for other triples always came second](order-that-always-came-second.md)
- [A change of plan never ended while reads of the graph were slow](plan-waited-for-a-slow-sample.md)
- [A recount or a backlog ran past the memory budget](recount-past-the-budget.md)
- [A recount starved the generation that answers](recount-starves-the-answers.md)
- [A replan froze T on idle machines](replan-waits-for-a-dead-generation.md)
- [Restoring a site stopped T until its nodes had started](restored-before-it-ran.md)
- [A site could be retired while it had the last copy of a part](retiring-the-last-copy.md)
- [A change of plan never got to its next stage](sample-outlasted-the-history.md)
- [A very slow machine was not named](very-slow-machine-never-named.md)
- [A shadow site that stood by did not help a home site that was losing ground](shadow-watched-a-slow-home.md)
- [A site that holds no edges never caught up](site-that-holds-nothing.md)
- [Readers stayed with a stalled replica that was less than a second behind](stalled-twin-just-behind.md)
- [T stood still when one replica was down and the other had lost its totals](stuck-beside-a-dead-twin.md)
- [Status was redundant while a replica synced nothing](unsynced-shadow-passed.md)
- [A cluster that has grown from two sites to three cannot retire a founding site](third-site-allows-no-retirement.md)
- [A retirement after hours took over 30 s to make T fresh](late-retirement-is-slow.md)

## Links and gossip

- [A node that hears few others holds T and its site for 20 s](deaf-node-holds-its-site.md) (**open**)
- [With a cramped tuning, replicas caught up too slowly](tiny-pieces-slowed-catching-up.md)
- [A site with narrow links stopped, where it should have slowed down](narrow-site-stopped.md) (**open**)
- [A returning site leader calls every link dead](returning-leader-called-links-dead.md)
- [Two site leaders searched for each other for 24 s](site-leaders-searched-for-each-other.md)
- [While catching up, gateways fetched the same feeds again and again](gateway-fetched-again.md)
- [T waited for a home that its shadow had long passed](home-behind-narrow-links.md)
- [One large epoch looked like a dead link](large-epoch-looks-like-silence.md)
- [With no wide path, T fell more than 15 s behind](narrow-everywhere.md)
- [A node that loses only some of its peers](partial-partitions.md)
- [Readers went on waiting for a node that everybody knew was gone](patience-with-the-dead.md)
- [A link that stayed starved made T late again and again](probing-with-real-traffic.md)
- [A node's restart made a healthy node at another site give up its lane](restart-taken-for-a-broken-path.md)
- [A site's return made every site refuse batches](return-flooded-the-links.md)
- [T fell 35 s behind when no link was wide enough](starved-links.md)
- [T went on for seconds after a site was lost](watermark-passed-a-lost-site.md)

## Clocks

- [Twenty seconds of wrong clocks stopped all ingest for a day](clock-leap-stopped-ingest.md)
- [New machines made the quorum of clocks too small](clock-quorum-after-growth.md)
- [A cold start with most clocks ahead stops ingest for as long as the error was large](cold-start-with-clocks-ahead.md) (**open**)
- [A restart with clocks that were minutes ahead deleted edges](restart-with-wrong-clocks.md)
- [Slow readings pushed the time ahead, and T into the future](slow-readings-pushed-the-time-ahead.md)
- [After a cold start, two sites believed the wrong one of their two clocks](two-clocks-after-a-cold-start.md)
- [Wrong clocks deleted every alert, verdict and note](wrong-clocks-deleted-alerts.md)
- [A minority of wrong clocks stopped ingest for a year](wrong-clocks-in-a-split.md)

## Alerts and questions

- [Small rings are missed while the network grows fast](small-rings-amid-growth.md) (**open**)
- [A short stall raised false alerts by the hundred](stall-emptied-the-sample.md)
- [A case swallowed the ring among its members](case-swallowed-a-ring.md)
- [A watched number passed its threshold, and nothing was raised](stamps-out-of-order-hid-a-threshold.md)
- [One key opened two cases](one-key-opened-two-cases.md)
- [One analyst's search for neighbours ended two nodes of three](near-filled-the-heap.md)
- [Status did not say that the search for rings was behind](status-hid-late-scans.md)
- [An alert dated an edge after that had left](alert-dated-an-edge-after-it-had-left.md)
- [One bad sector stopped all reads on a node](group-unanswered-after-damage.md)
- [First calls that are loaded after later ones can raise no alert](first-calls-that-come-last-raise-nothing.md)
- [The network's growth hid a ring](../rings-amid-growth.md)
- [An alert kept first calls that had turned out to be wrong](alert-kept-wrong-first-calls.md)
- [A verdict on a part of a ring never reached the whole](verdict-on-a-part-was-missed.md)
- [The inbox showed "+undefined and -1 more"](inbox-showed-undefined.md)
- [An interrupted erasure made the scans skip a long outage](interrupted-erasure-made-late-scans-skip.md)
- [A node that had been paused said that the past was gone](late-rules-were-called-gone.md)
- [Evidence gave the arrival of a record as the time of the call](arrival-shown-as-first-call.md)
- [A loader that restarted hid other producers' rings](backfill-hid-rings.md)
- [A note was confirmed and not saved](confirmed-note-dropped.md)
- [Two numbers that called the same 2,000 people hid the rings of that moment](decoy-hid-rings.md)
- [One small batch ran two nodes out of heap after a hub was erased](erased-hub-was-dated.md)
- [An erased number waited for a scan that never came](erased-number-waited-for-a-scan.md)
- [An erasure damaged notes about other people, and could stop every node](erasure-damaged-notes.md)
- [The first stage of a ring was forgotten at a failover](first-stage-forgotten-at-a-failover.md)
- [A full store dropped every new alert, and kept old ones that nobody had touched](full-store-dropped-new-alerts.md)
- [A change of `history_s` made subscribers read as zero](history-changed-answers.md)
- [The console said "No triangle closed" while 2,021 did](hubs-hid-all-surges.md)
- [One listing of the past filled a disk, and T froze](index-filled-the-disk.md)
- [An edit that had waited in a paused node undid a later verdict](late-edit-undid-a-verdict.md)
- [An erasure that was finished late took notes that came after it](late-erasure-took-later-notes.md)
- [A listing could show a triangle that closed after its watermark](listing-across-twins.md)
- [A hub's listing crawled while T was frozen](listing-at-a-frozen-t.md)
- [A local answer can be older than the default one before it](local-answer-behind-a-default-one.md) (**open**)
- [One node that had lost the other sites stopped all alerts](lonely-node-stopped-alerts.md)
- [What happened early in a long outage could raise no alert](long-outage-lost-alerts.md)
- [Fifty look-ups of the past froze T](look-ups-froze-t.md)
- [The remedy for a lost page of alerts gave up edges](lost-page-had-a-harmful-remedy.md)
- [A closed alert stayed closed when its ring merged with another](merged-ring-stayed-closed.md)
- [Replacing disks by the runbook lost every alert](new-disks-lost-the-alerts.md)
- [An added site gave no local answers while it was cut off](new-site-without-answers.md) (**open**)
- [A question within the history got a 410](one-replicas-gap-was-called-gone.md)
- [One analyst's searches looked like a lost site to everybody](overload-reported-as-a-lost-site.md)
- [A node that was paused put an erased number back on a list](paused-node-listed-an-erased-number.md)
- [Removed nodes could take confirmed notes with them](removed-node-took-its-alerts.md)
- [A restored cluster never scanned what it took before its last site started](restored-cluster-skipped-its-first-scans.md)
- [Nothing bounded the heap that a question about rings took](ring-question-unbounded.md)
- [A search for rings stopped all listings, surges and alerts](ring-search-blocked-reads.md)
- [Rings arrived up to 21 s stale](rings-arrived-stale.md)
- [After a site was cut off for 150 s, no ring raised an alert any more](scans-never-caught-up.md)
- [With a short history, no alert was raised](short-history-raises-no-alerts.md)
- [Short pauses that kept coming made a node refuse notes for ever](short-pauses-refused-notes-for-ever.md)
- [Surges named an erased number for up to 15 minutes](surges-name-an-erased-number.md)
- [T went backward in the list of alerts, and in a new watch](t-went-back-in-alerts.md)
- [Questions got `site_unreachable` while all sites were up](unreachable-while-all-were-up.md)
- [A verdict went on covering a ring that had grown](verdict-covered-a-ring-that-no-longer-stood-out.md)
- [A verdict spread to numbers that no analyst had seen](verdict-spread-to-others.md)
- [One ring raised several alerts](one-ring-raised-several-alerts.md)
- [A watched number closed thirty triangles and raised nothing](watched-number-raised-nothing.md)
- [A local question ignored its timeout](local-question-ignored-its-timeout.md)
- [A double-click closed an unread alert](double-click-closed-an-unread-alert.md)
- [The console's exports and listings were cut short in silence](console-exports-were-cut-short.md)
- [Listing a number again erased a colleague's reason](listing-again-erased-a-reason.md)
- [The console never showed the reserve](console-showed-no-reserve.md)
- [The console cut long notes and lost drafts](console-cut-notes-and-lost-drafts.md)
- [The console showed the past as the present](console-showed-the-past-as-present.md)
- [The console misread pasted numbers](console-misread-pasted-numbers.md)
- [An alert that an analyst had worked on was in no folder](alert-in-no-folder.md)
- [A new node took a page of alerts for lost](alerts-taken-for-lost.md)
- [A backfill raised an alert for a watched number](backfill-raised-an-alert.md)
- [A watched number with 2,000 contacts passed its threshold unseen](busy-watched-number-raised-nothing.md)
- [The console showed what was not so](console-showed-what-was-not-so.md)
- [The console opened a case twice](console-opened-a-case-twice.md)
- [The console's words did not fit its figures](console-said-false-things.md)
- [A site whose links flapped gave no local answers](flapping-links-end-local-answers.md)
- [A key closed an alert that the filter had taken out of the list](key-closed-a-filtered-out-alert.md)
- [A later page ignored `min_watermark` and `at`](later-page-ignored-its-moment.md)
- [After a lost reply, a note was saved twice, or a verdict not at all](lost-reply-doubled-a-note.md)
- [A moved export lost a new hub's edges, and one page of it could end a node](moved-export-lost-a-new-hubs-edges.md)
- [Two keys wiped a colleague's verdicts](two-keys-wiped-verdicts.md)
- [Letters that were typed while a note was saving closed other alerts](typing-closed-other-alerts.md)
- [A verdict with `if_edges` covered a member that its author never saw](verdict-covered-an-unseen-member.md)
- [The webhook never got some verdicts](webhook-lost-a-verdict.md)
- [A full store drops alerts before their 90 days](full-store-drops-alerts.md)
- [An export failed as soon as the cluster gave its T up](export-gave-up-with-its-t.md)
- [A full alert swallowed a watched number](full-alert-swallowed-a-watched-number.md)
- [An alert that had left the list still took a verdict by its tick](hidden-tick-took-a-verdict.md)
- [A question about large rings was never answered, and could stall a node's links](large-rings-were-never-answered.md)
- [A node that starts while its site is cut off gives no local answers](no-local-answers-after-a-start.md) (**open**)
- [One open watch ended everybody's local answers when links flapped](one-watch-ended-local-answers.md)
- [A provider's change of keys made renewals fail without a reason](withdrawn-key-gave-503.md)
- [A group of 400 stopped the search for rings](large-group-stopped-the-search-for-rings.md)
- [An interrupted resend left an alert out of Kafka](interrupted-resend-leaves-an-alert-out.md)
- [One slow disk freezes T while a machine is being replaced](slow-disk-during-a-replacement.md)
- [A status just after a cut ended that client's local answers](status-ends-local-answers.md)

## Clients, files and Kafka

- [A backlog in many partitions is fetched twice](kafka-backlog-is-fetched-twice.md) (**open**)
- [Debezium's topics got wrong dates, or stopped the source](debezium-was-misread.md)
- [The Kafka source read the times of calls, and did not send them](kafka-dropped-the-call-times.md)
- [Any server that said 200 acknowledged a batch](any-200-was-an-acknowledgement.md)
- [Clients stayed at an isolated node, and showed its old counts](clients-stayed-at-an-isolated-node.md)
- [Clients waited for a paused node, and a failed erasure was carried out later](clients-waited-for-a-paused-node.md)
- [A damaged gzip file put edges that nobody had sent into the graph](damaged-gzip-invented-edges.md)
- [A drill's alert in the topic hid all of a restored cluster's](drill-hid-alerts-from-kafka.md)
- [A drill's alert hid the alerts of a backup from Kafka](drill-hid-inherited-alerts.md)
- [An empty line after a named batch got it refused](empty-line-after-a-named-batch.md)
- [A job that rejected every line exited with 0](every-line-rejected-and-exit-0.md)
- [`ingest --wait` saved a file and did not say so](failed-wait-hid-a-saved-file.md)
- [A damaged gzip file was read in part, and the command succeeded](gzip-file-read-in-part.md)
- [The Kafka source created a mistyped topic](kafka-created-a-mistyped-topic.md)
- [The Kafka source read messages with another context's schema](kafka-used-another-contexts-schema.md) (**open**)
- [The Kafka source turned good topics into dead letters](kafka-threw-good-topics-away.md) (**open**)
- [The Kafka source read without a bound while it could send nothing](kafka-read-without-a-bound.md)
- [The Kafka source did not start with a short timeout](kafka-refused-a-short-timeout.md)
- [A replay from Kafka brought an erased number back](kafka-replay-undoes-an-erasure.md)
- [The Kafka source's abandoned attempt brought an erased number back](kafka-retry-undid-an-erasure.md)
- [The Kafka source skipped the start of a topic that was created again](kafka-skipped-a-recreated-topic.md)
- [The Kafka source skipped what the topic had dropped, without a word](kafka-skipped-dropped-messages.md)
- [The Kafka source stopped for good at a costly batch](kafka-stopped-at-a-costly-batch.md)
- [One large malformed message stopped the Kafka source for good](kafka-stopped-at-a-dead-letter.md)
- [One Avro schema stopped the Kafka source for good](kafka-stopped-at-a-schema.md)
- [The Kafka source stopped when its group had dropped it](kafka-stopped-outside-its-group.md)
- [National numbers were misread again once their site's region had moved](moved-region-let-national-numbers-in.md)
- [A replay from Kafka was reported as saved, and never sent](kafka-replay-was-never-sent.md)
- [A plain record passed for one of Debezium's deletes](plain-record-passed-for-a-delete.md)
- [The Kafka source passed over messages when a log went back unannounced](kafka-log-went-back-unnoticed.md)
- [A deleted topic's commit passed for a mirror's](stale-commit-passed-for-a-mirrors.md)
- [Any producer could move or spoil the Kafka source's offsets](offsets-had-no-owner.md)
- [Five more kinds of replay undid an erasure](more-replays-undid-erasures.md)
- [A replay crawled once many numbers were erased, and needed an operator](replay-crawled-past-the-erasures.md)
- [A topic that was 95% good stopped the Kafka source at every start](keyed-topic-stopped-the-source.md)
- [The feed of changes never recovered if its topic took long to read](feed-never-recovered-on-a-large-topic.md)
- [The Kafka source knows a mirror only by its commit or its name](mirrors-are-known-by-their-names.md) (**open**)
- [Narrow links stopped the Kafka source](narrow-links-stopped-the-kafka-source.md)
- [The Python client took national numbers in an array](national-number-in-an-array.md)
- [A national number was saved as somebody else's](national-number-saved-as-another.md)
- [A new cluster's alerts were skipped in an old Kafka topic](new-clusters-alerts-were-skipped.md)
- [Some Parquet files crashed the ingest](parquet-crashed-the-ingest.md)
- [The Java client's flush succeeded although a batch was never sent](producer-dropped-a-batch.md)
- [The Python client answered about a number's digits](python-asked-about-single-digits.md)
- [The Python client did not say that part of a table was saved](python-ingest-hid-what-was-saved.md)
- [The Python client could not ingest over a narrow link](python-never-split-a-batch.md)
- [An impatient Python client never left a paused node](python-stayed-at-a-paused-node.md)
- [With one node dead, the Python client never halved a batch](python-took-a-dead-node-for-doubt.md)
- [Success that was reported, and not done](success-reported-too-early.md)
- [A site that took over a region saved national numbers as other people's](taken-region-hid-national-numbers.md)
- [Two clusters each got half of a Kafka topic](two-clusters-split-a-topic.md)
- [Files and Kafka counted the wrong person](two-parsers.md)
- [A resumed watch named a watermark that T had not reached](watch-invented-a-watermark.md)
- [Withheld callers, short codes and totals became subscribers](placeholders-became-subscribers.md)
- [Two stray quotes swallowed the rows between them](stray-quote-swallowed-rows.md)
- [`tercet count FILE` printed a wrong count, and exited with 0](count-read-the-wrong-columns.md)
- [`tercet count FILE` took rows of names for a header](count-took-names-for-a-header.md)
- [An alert with a note left the inbox when its ring merged with another](noted-alert-left-the-inbox.md)
- [Ordinary files were refused, for reasons that misled](ordinary-files-were-refused.md)
- [The launcher accepted JDKs on which reading Parquet can hang](jdk-on-which-parquet-hangs.md)
- [Digits were taken for another time than they meant](digits-taken-for-another-time.md)
- [The clients left things unsaid](clients-left-things-unsaid.md)
- [The clients called a lost batch saved, and a saved one lost](clients-misstated-a-batch.md)
- [`count` took more kinds of file for edge lists](count-took-more-files-for-edge-lists.md) (**open**)
- [A file that was cut short gave a false number and exit code 0](cut-file-gave-a-false-number.md) (**open**)
- [A question, a list or an erasure missed a number that was saved in another spelling](another-spelling-was-missed.md)
- [A list's file lost rows or listed wrong numbers, and reported success](list-file-lost-rows.md)
- [A table's deleted rows and a half-copied file were saved](unsettled-files-were-saved.md)
- [A placeholder behind a country's code became a subscriber](placeholder-after-a-code.md)
- [Rounded numbers were saved as other people, and a frame was dropped](rounded-numbers-were-saved.md)
- [`16:05 CET` in July was read an hour late](zone-name-out-of-season.md)
- [pandas with fastparquet misread a Parquet export](fastparquet-misread-exports.md)
- [`count` trusted a header's names, and ignored what a file said of itself](count-trusted-names-and-ignored-comments.md)
- [Parquet from fastparquet was refused](fastparquet-was-refused.md)
- [Unsigned ids in Parquet were read as negative numbers](unsigned-parquet-ids-were-negative.md)
- [Joined files were read by the first one's columns](joined-files-gave-false-edges.md)
- [The Kafka source committed past messages that it never sent](kafka-source-trusted-offsets.md)
- [A number's spelling decided whose it was](one-number-had-two-readings.md)
- [A Kafka replay that was read differently undid an erasure](replay-that-was-read-differently-undid-an-erasure.md)
- [An ingest that was stopped by a signal did not say what it had saved](stopped-ingest-said-nothing.md)
- [Text from a file reached a spreadsheet as a formula](text-reached-a-spreadsheet-as-a-formula.md)
- [Calls were saved hours or months off](times-were-guessed.md)
- [A watermark in Kafka vouched for rows that were not there](topic-of-changes-differed-from-the-export.md) (**open**)
- [A running client never learned of a new authority](clients-kept-the-old-authority.md)
- [The feed of changes ended after a long outage](feed-ended-after-a-long-outage.md)
- [A batch that was retried for hours undid an erasure](long-retry-undid-an-erasure.md)
- [Following the alerts ignored their filters](following-ignored-its-filters.md)
- [A tool that kept ending raised no alarm](restarting-tool-raised-no-alarm.md)
- [Kafka offsets that went back undid an erasure](offsets-that-went-back-undid-an-erasure.md)
- [Our clients could not read a restored cluster's feed while T was frozen](frozen-feed-refused-our-clients.md)
- [Ordinary times were refused, and a date passed for a number](ordinary-times-were-refused.md)

## Backups, restores and upgrades

- [Folders that an earlier release had restored lost edges early](restored-folders-got-newer-rules.md)
- [A cluster that was restored without a site denied that site's batches](restore-without-a-site-denied-its-batches.md)
- [A restore said that edges would leave on time, and some left late](restore-said-on-time.md)
- [After a restore, an erased number stayed in the days](erasure-missed-the-days.md)
- [A stopping node said that it was ready, and dropped its requests](stopping-node-said-it-was-ready.md)
- [A restored cluster took the old cluster's watermarks and cursors for its own](old-watermark-after-a-restore.md) (**open**)
- [A backup filled the disks of nodes](backup-filled-a-nodes-disk.md)
- [A backup with retention failed on numbers of 13 digits](backup-failed-on-long-numbers.md)
- [Backups to S3 failed in ordinary setups](backups-to-s3-failed-in-ordinary-setups.md)
- [A backup that began as a site was lost stored nothing](backup-as-a-site-went.md)
- [A backup could lack acknowledged batches while T was within its 15 s](backup-at-a-late-t.md)
- [A restore took a drill's backup for the newest](drill-backup-is-newest-for-a-while.md)
- [A drill's backups could hide the real cluster's](drill-backup-passed-for-the-newest.md)
- [Applying the erasures after a restore took later records too](erase-again-took-later-records.md)
- [Edges that expired during a backup got another whole window](expired-edges-got-another-window.md)
- [A loss of power could leave a short export under its final name](export-renamed-without-a-sync.md)
- [While T was frozen, a backup kept a list entry that had been removed](frozen-backup-kept-old-alerts.md)
- [A large graph could be neither backed up nor exported](jobs-had-to-end-within-the-history.md)
- [No backup could be taken once a lane's loss could not be accepted](no-backup-after-a-refused-loss.md)
- [Reading the edges of more than 100 parts in one stream never ended](reading-of-many-parts-never-ended.md)
- [After a restore, a lost erasure was passed over in silence](restore-passed-over-a-lost-erasure.md)
- [A restore could undo erasures in two ways](restore-undid-erasures.md)
- [A restore with two configurations gave wrong counts](restored-with-two-configurations.md)
- [A backup lost its ages without a word if retention was turned off meanwhile](retention-off-during-a-backup.md)
- [A slow clock made every restore pass over the newest backup](slow-clock-hid-the-newest-backup.md)
- [Two backups at once both succeeded, and the result could not be restored](two-backups-at-once.md)
- [Two builds of format 6 misread each other](two-builds-of-format-6.md)
- [Two builds of format 5 could not be upgraded one node at a time](two-builds-of-one-format.md)
- [`upgrade check` found no node of an old local cluster](upgrade-check-found-no-local-node.md)
- [A backup copied over a data folder mixed two snapshots](two-snapshots-mixed.md)
- [A backup that began just after a hub's erasure still had the hub](backup-kept-an-erased-hub.md)
- [A backup that lacked acknowledged batches looked like any other](backup-that-lacked-batches-looked-whole.md)
- [A backup to `gs://bucket` was stored in the working directory](backup-to-an-address-stayed-local.md)
- [At a frozen T, a backup by parts named files that were gone](backup-trusted-old-notes.md)
- [`erase --again` with too late a stamp left an erased number in the graph](erase-again-trusted-its-stamp.md)
- [After a restore, a reader of events skipped alerts](events-skipped-after-a-restore.md)
- [`--keep 6m` deleted all backups but those of the last minutes](keep-in-months.md)
- [The command of a machine without parts never saw a backup end](machine-without-parts-never-ended.md)
- [At a frozen T, the replacement of a damaged full backup was still the damaged one](replacement-was-the-damaged-backup.md)
- [Edges left a restored cluster early if retention was first turned on during the backup](retention-on-during-a-backup.md)
- [A stalled upload hung a backup, and a broken listing ended a command](s3-requests-that-broke-halfway.md)
- [A node that started before its folder was ready founded an empty cluster](start-during-a-restore.md)
- [A restored cluster invented the history before its backup](history-before-a-restore.md)
- [A restored cluster denies a batch that it counts](restored-cluster-denies-a-batch.md) (**open**)
- [After a restore, edges stay longer than in the original](restored-edges-stay-longer.md) (**open**)
- [Rings that formed just before a backup were never reported after a restore](ring-before-a-backup-had-no-alert.md)
- [After an upgrade or a restore, a verdict hid the new members of its ring](verdict-hid-a-ring-after-a-restore.md) (**open**)
- [A machine without parts reported a backup from before its command](idle-machine-printed-an-earlier-backup.md)
- [A command that was run again left a backup's other commands waiting](rerun-hung-a-backup.md)
- [`upgrade check` passed heaps that the new release then refused](upgrade-check-took-parts-from-the-file.md)
- [At a frozen T, each scheduled backup added a set of files to one folder](frozen-backup-kept-growing.md)
- [A whole backup failed just after a site was lost](whole-backup-called-lacking.md)

## Security and the audit log

- [A list of nested arrays ended a node](nested-list-filled-the-heap.md)
- [Sign-on accepted access tokens that were not marked as such](unmarked-access-tokens.md)
- [A revoked token came back when a colleague first used his own](later-issue-revived-a-token.md)
- [A burst with one new, valid token was refused as a flood of strangers](burst-with-a-new-token.md)
- [The steps for a new authority dropped the nodes' aliases](new-authority-dropped-the-aliases.md)
- [The audit log could not tell two people of one name apart](audit-could-not-tell-namesakes-apart.md)
- [A node with a full disk told analysts that they were asking too much](audit-log-on-a-full-disk.md)
- [A disk that hung held replies up for as long as it did](audit-log-on-a-hung-disk.md)
- [An analyst could erase the audit log in seconds](audit-log-pushed-out.md)
- [A stranger could flood a node's log](bad-connections-flooded-the-log.md)
- [A body in a broken encoding got no reply](broken-encoding-got-no-reply.md)
- [A node with a new host kept its old certificate](certificate-for-the-old-host.md)
- [One producer's empty batches froze T at the next failover](chosen-sequences.md)
- [Idle connections could lock a node's clients out for ten minutes](crowd-that-never-left.md)
- [A cursor showed a contact that the audit log did not have](cursor-showed-a-contact.md)
- [Ten seconds without file descriptors stopped a TLS cluster for good](descriptors-stopped-a-tls-cluster.md)
- [Giving up on a bookie's TLS greeting could lock a client up for good](failed-tls-greeting-deadlocks.md)
- [A stranger ended a node with unfinished heads of requests](heads-of-many-pieces.md)
- [A relay overwrote a saved ledger entry in spite of TLS](plain-bytes-under-tls.md)
- [One token could block a lane's named batches for two hours](receipts-under-many-names.md) (**open**)
- [A token's first batches were refused with `no_quorum`](first-batches-waited-for-their-quota.md)
- [A renewed sign-in escaped `revoke-older`](renewal-escaped-revoke-older.md)
- [A full list of revocations stayed full for good](revocations-stayed-full.md)
- [Revocations made the cluster's record grow without a bound](revocations-without-a-bound.md)
- [`token revoke-older` brought a revoked token back](revoke-older-revived-a-token.md)
- [A revoked token still saved the batches that it had begun](revoked-in-mid-request.md)
- [Revoking a name missed an unlisted token from a clock that is ahead](revoked-name-misses-a-token-from-ahead.md)
- [The quota of look-ups ended at a tenth of its documented size](quota-ended-at-a-tenth.md)
- [A stranger used up a bookie's memory, and T froze](stranger-at-the-bookie.md)
- [A stranger at the tunnel port ended a node](stranger-at-the-tunnel-port.md)
- [A stranger's unread replies made a node refuse scrapes](stranger-blocked-scrapes.md)
- [Strangers at several addresses could make a node refuse scrapes](strangers-block-scrapes-together.md)
- ["Token nils is revoked", and it still worked](tokens-that-could-not-be-revoked.md)
- [On a crowded heap, one token could hold all the room for batches or answers](one-token-held-the-kept-heap.md)
- [Replies that nobody read could fill the heap](unread-replies.md)
- [Hundreds of large calls filled a node's heap](large-calls-filled-the-heap.md)
- [The warm-up's ports took anybody on the machine](warm-up-took-anybody.md)
- [Another application's token exported the graph and erased a number](another-applications-token.md)
- [A refused batch keeps its token's quota at one node](refused-batch-keeps-the-quota.md)
- [A verdict was refused with 429, and was saved](refused-edit-was-saved.md)
- [After one `revoke-older`, every renewed sign-in was refused](renewal-lost-its-date.md)
- [A revoked sign-in went on](revoked-sign-in-went-on.md)
- [A service read and exported while nothing was audited](service-read-without-an-audit-log.md)
- [A token from a clock that is ahead outlives `revoke-older` or a restore](token-from-ahead-outlives-revoke-older.md) (**open**)
- [Producers with a token each starved the far sites](tokens-starved-far-sites.md)

## Status, local clusters and the tests

- [`tercet verify` said WRONG about a run that it had not checked](verify-said-wrong-without-checking.md)
- [A node could hang for good as it started](start-up-deadlock-of-carriers.md)
- [The simulation blamed the cluster for two things that it did itself](two-wrong-judges-of-the-simulation.md)
- [`tercet plan` overstated how long the machines last](plan-overstated-how-long-machines-last.md)
- [A node that started under load could hang for good](deadlock-while-starting.md)
- [An empty replica hid what T was waiting for](empty-replica-hid-a-wait.md)
- [The tests' judges excused what the promises do not](judges-excused-too-much.md)
- [The checker held the last count against a later recount](last-count-judged-too-late.md)
- [A healthy node counted I/O errors](listing-raced-with-renames.md)
- [`cluster up` sometimes took its own new process for a stranger](one-byte-command-line.md)
- [`tercet plan` promised rates that no run had given](plan-promised-too-much.md)
- [A killed node could not start again: its port was taken](port-taken-while-down.md)
- [A node that woke from a pause said `redundant` while another was dead](redundant-after-a-pause.md)
- [Status said redundant just after a heal](redundant-just-after-a-heal.md)
- [The nodes of a local cluster ran out of a small heap for no good reason](small-heap-without-old-generation.md)
- [Local clusters that started together could choose the same ports](two-clusters-one-block.md)
- [Two quotas shared one gauge](two-quotas-shared-a-gauge.md)
- [Settings that passed validation stopped every node](valid-settings-could-not-be-founded.md)
- [Status did not say what it was waiting for](waits-without-a-name.md)
- [Status does not say that an overload is being refused](status-hides-an-overloads-refusals.md)
- [A failed backup or restore leaves numbers where no erasure reaches](copies-that-no-erasure-reaches.md)
- [Scheduled backups stopped once the authority was replaced](schedule-kept-the-old-authority.md)
- [Status advises `accept-loss`, which then refuses](loss-that-cannot-be-accepted.md) (**open**)
- [Redundancy is not back two minutes after slow syncs and a lost site](redundancy-late-after-slow-syncs.md)
- [T is stale once if counting suddenly becomes far slower](capacity-that-falls-at-once.md) (**open**)
- [`tercet certs` ignored a new alias, and a renewal dropped the old ones](certificates-lost-their-aliases.md)
- [A dense batch of edges that the graph already has was refused as too costly](dense-repeats-refused.md)
- [One edge between two hubs could outgrow the heap](edge-between-two-hubs.md)
- [A lane kept its least backlog after counting had slowed](least-backlog-outlived-its-speed.md)
- [A local watch ran ahead of the node's local answers](local-watch-ran-ahead.md)
- [Python's erasure was acknowledged, and erased nobody](python-erased-nobody.md)
- [Python waited 30 s for a node that paused during a call](python-waited-for-a-paused-node.md)
- [A request waited for its whole timeout at a machine that had restarted](clients-waited-for-a-restarted-machine.md)
- [A call of four minutes ago was refused as over five minutes old](recent-call-was-forbidden.md)
- [A log rolled over onto a bookie that had stalled](roll-chose-a-stalled-bookie.md)
- [A node trusted its list of voters after a return to the old release](roster-outlived-a-return-to-the-old-release.md)
- [Three of the Prometheus rules did not fire](rules-that-did-not-fire.md)
- [A sample that found wrong results halted the sound site](sample-halted-the-sound-site.md)
- [Added seeds hid that salvages had become rare](seeds-hid-that-salvages-had-become-rare.md)
- [A slow node kept its work, because it did less of it](slow-node-did-less-work.md)
- [T waits for storing replicas to wake if both sites of a duty lose a machine](slow-waking-at-both-sites.md) (**open**)
- [`accept-loss` failed with "has another writer"](accept-loss-was-fenced.md)
- [A Kafka producer's fast clock let a replay undo an erasure](fast-clock-undoes-an-erasure.md)
- [Python could send a batch again that its site had forgotten](python-resent-a-forgotten-batch.md)
- [Retention cannot be turned on again once all seven slots are taken](retention-off-for-good.md)
- [A command that was killed in one backup made its machine leave the next](old-note-ended-the-next-backup.md)
