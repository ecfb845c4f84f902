# What the fixes of January 2027 cost

These fixes put right answers before speed and availability. In short runs on one machine they cost **up to a sixth of the median peak rate, 35 to 40% more disk, and about a third more memory for the graph**. A steady 2 million records a second are still taken without a refusal, with 16 to 18% more processor time. Some faults now cause a longer wait, and the upgrade takes a stop.

## Speed

We compared `789b7753`, from before the fixes, with `3c947669`, which has them, including [a fourth replica](bugs/death-at-a-lone-shadow.md) of each part of the graph and the fixes of format 8. They took turns for three rounds on an otherwise idle virtual machine of 32 cores, with ten nodes and the `carrier` workload. All twelve runs were recounted in full, and were right. Each cell has the three rounds in order, with the median in bold.

| `bin/benchmark --rate max --records 120M` | Before | After |
|---|---|---|
| Million records a second | 2.97, 4.35, **3.89** | 3.29, **3.41**, 3.52 |
| Thousand records for each second of the nodes' processor time | 109, 154, **143** | 116, **119**, 125 |
| Refusals | 2,453, **1**, 0 | 1,492, **612**, 424 |
| Bytes of disk for each edge, with the logs | **141.4**, 140.8, 146.4 | 195.4, 199.6, **198.2** |
| Bytes of memory for each edge, in graphs and tallies | 165.5, **165.3**, 163.7 | 219.4, **218.0**, 217.7 |
| Bytes between sites for each record | 15.4, 11.1, **12.2** | 16.6, **15.1**, 14.2 |

| `bin/benchmark --rate 2M --seconds 30` | Before | After |
|---|---|---|
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Time until a record is in an answer, median in ms | 884, **876**, 866 | 945, 956, **950** |
| The same, p99 in ms | 1,304, **1,438**, 1,457 | **1,713**, 1,715, 1,387 |
| Time to answer a question, median in ms | **200**, 203, 199 | 219, 222, **221** |
| Busy cores | 15.8, **15.5**, 14.5 | 17.0, **18.3**, 18.5 |
| Bytes of disk for each edge, with the logs | 163.0, **162.7**, 162.5 | **219.3**, 219.2, 220.4 |
| Bytes between sites for each record | 11.1, **10.2**, 9.9 | 10.8, **10.4**, 9.6 |

The median peak rate fell by 13%. That figure is rough, since the old commit's own runs differ by more than that, and its first run was the slowest of all six. The machine's host was busy during the old commit's first round. In the other two rounds the peak rate fell by 22% and by 9%, and the new commit had hundreds of refusals where the old one had one or none.

At the steady rate, the fixes kept 18% more cores busy, put a record into an answer 74 ms later, and answered questions 21 ms later. In these three figures, every run of the new commit was worse than every run of the old one. The p99 was higher in two rounds and lower in the third.

Disk grew by 35% at the steady rate and by 40% at the peak, and the memory of graphs and tallies by 32%, which is clearly more than noise. The median traffic between sites stayed within the noise at the steady rate. It grew by about 25% at the peak, where it was high in every run that had hundreds of refusals or more, on either commit. We did not trace why.

An earlier measurement at `65afd28b`, with the fourth replica but before the fixes of format 8, found 35 to 36% more disk and a peak rate of 3.20 against 3.86 million records a second, and the runs are too noisy to show that the peak rate has changed since. One at `eaa5dd99`, before the fourth replica, found 8% more disk and a peak rate of 3.74 against 3.81 million records a second, which was within the noise.

We later repeated both commands with `789b7753` and `f7a6685a`, which has further fixes. Again all twelve runs were right. The peak rates were 2.28, 3.29 and 3.99 million records a second before, with 4,006, 500 and 153 refusals, and 2.61, 3.23 and 3.31 after, with 2,936, 1,297 and 748. The median fell by only 2%, but that does not show that the cost has shrunk: the host was busy in the first round, most of all for the old commit, and in the last round the rate fell by 17%. At the steady rate nothing was refused, and 18.7, 16.6 and 16.1 cores were busy before, against 21.3, 19.2 and 18.4 after, so the median grew by 16%. The median disk for each edge grew from 163.3 to 220.6 bytes (35%) at the steady rate, and from 144.1 to 198.7 (38%) at the peak. These runs show no further cost, but are too noisy to rule out a small one.

**We did not measure** commits after `f7a6685a`, each fix by itself, separate machines, TLS, a graph beyond memory, long runs, or speed during faults, exports and backups. The figures below come from each fix's own page.

## Availability

*T* is the time up to which answers are exact, a *lane* is one of a site's logs of incoming records, and the *registry* is the cluster's shared state, which needs a quorum of voters. A *drill* is a cluster that was restored from a backup for practice.

- A lane has [a third copy](bugs/death-beside-a-restart.md). That node's death pauses the lane for up to 2.5 s, and [stops it while there is no quorum](bugs/spare-dies-without-a-quorum.md), which is an open bug.
- After [all machines were suspended together](bugs/clock-leap-stopped-ingest.md), batches are refused for up to 72 s in place of 7.5 s. After more than two hours, an operator must restart the cluster.
- A batch whose node has spent its share of a quota is [refused if an election takes over 2.5 s](bugs/three-deadlines-for-one-batch.md). On a quiet lane, a batch of over 192 kB [waits for up to three more round trips](bugs/large-batch-on-a-narrow-uplink.md).
- A [retired site](bugs/restart-after-a-retirement.md) no longer helps to make a quorum, and while too few voters are left, [each restart needs the operator](bugs/trust-that-outlasted-its-start.md).
- Beside a joining voter that cannot reach the most advanced one, a third [waits for that link](bugs/joiner-elected-an-old-disk.md) if its machine has restarted.
- A live site [cannot be retired while the quorum needs its voter](bugs/retired-site-took-a-needed-vote.md), and that voter exits only once the others can do without it.
- A takeover leaves a dead bookie [up to 0.1 s later](bugs/slow-neighbours-fenced-each-other.md), and up to 3 s later if none of its bookies answers.
- A removed node [stays while it is the only sound place for a lane's copy](bugs/slow-disk-during-a-replacement.md).
- If only one of five voters has kept running, those that have restarted [wait until four are up](bugs/lagging-voter-spoke-for-an-old-disk.md). A voter takes two or three more rounds of the registry to join it.
- A restarted voter votes at once only on the word of voters that [have seen it run since their own start](bugs/waiting-voter-forgot-a-move.md). Otherwise it waits as after a restart of its machine.
- A voter that [fails as it begins to join](bugs/rejoining-voter-on-a-full-disk.md) then waits as after a restart of its machine.
- A restored site's voter [helps to make a quorum](bugs/restored-seat-without-its-voter.md) only once it has caught up.
- With three voters left, [a write is on two disks](bugs/retired-sites-keep-their-seats.md), so a start needs two of them intact.
- A lane whose new leader dies in the middle of a slow, contested takeover [waits up to 15 s longer](bugs/slow-neighbours-fenced-each-other.md). One whose first candidate is stuck waits 2 s longer after a start, and up to 10 s longer if its site started while it was cut off. After a cut, such a lane took 13.8 s on real processes, which leaves little of the 15 s.
- Reading or editing alerts takes [one more round trip to the quorum](bugs/t-went-back-in-alerts.md), and a default watch cannot begin at a site that is cut off.
- A search for rings fails if it needs [over 10 s](bugs/ring-search-blocked-reads.md) or [too much heap](bugs/ring-question-unbounded.md). Scans that are far behind [skip a stretch](bugs/scans-never-caught-up.md), whose rings raise no alert.
- During an outage, what the remaining sites cannot count is [refused at once](bugs/overload-during-an-outage.md), where it used to be buffered.
- Of three batches of a million records at once, an idle cluster on four cores [refused two](bugs/idle-cluster-refused-large-batches.md) until it had counted the first. All were counted after 15.7 s instead of 9.9. On two cores, T was 9.3 s old instead of 20.2.
- Under load, a slow batch can be refused [just after the keeper of the tickets has changed](bugs/new-keeper-admitted-a-second-batch.md).
- During and after a fault, large batches can be [refused](bugs/large-batches-as-an-outage-begins.md) if the cluster has taken more than seems countable.
- Behind a slow append, a busy lane's batches [wait for one more round trip](bugs/small-batches-on-a-narrowing-uplink.md), and on a slow link they are refused up to a second sooner.
- After a majority has formed again, the lanes of a site that is still away are [taken over up to 12 s later](bugs/returning-site-took-a-lane.md).
- A node's status [does not say `redundant` for 2 s](bugs/redundant-after-a-pause.md) after any pause of 0.75 s or more, even if nothing is wrong.
- On nodes with one or two threads, a burst that reaches an idle cluster is [held back sooner](bugs/cold-lanes-let-in-too-much.md).
- Every batch is [sampled for what it will cost to count](bugs/small-batches-among-hubs.md), so a dense one may wait for up to a second, a costly one waits for one more round trip, and a node with under ten threads refuses smaller costly batches than before.
- In an overload with very large batches, a lane may [hold a sixteenth more](bugs/small-producer-starved.md), and T is that much older.
- A backfill of old records is [refused if the registry does not confirm it within 2 s](bugs/backfill-marked-too-late.md), and if its node dies, alerts for real rings of the next 20 s warn that they may be false.
- When many edges are due to expire together, they [leave more slowly](bugs/hub-expires-in-one-epoch.md), which can take over an hour for a large hub, and turning retention on or shortening it needs a replica of every part.
- Such a backlog of expired edges [stays about three times as long](bugs/expiry-held-t-back.md) as it took to count.
- That now holds [after a restart](bugs/expiry-after-a-restart.md) too, even on faster machines. Replicas' questions about it add about 6 kB/s between sites for each part.
- While T is late after its node's start or stall, a lane [can refuse batches from 1,000 records on](bugs/fresh-and-stale-again-after-a-stop.md) until T is under 10 s old. After an overload that made T older than that, it may [hold a burst back sooner](bugs/least-backlog-on-slow-machines.md).
- While counting is far behind, the erasure of an ordinary number [may finish later](bugs/hub-grew-behind-a-frozen-t.md).
- The Kafka source [waits for a commit before each batch](bugs/kafka-replay-undoes-an-erasure.md), so it sends nothing while its group's coordinator is down. With 100 quiet partitions a message could wait for 2 s, until they came to [share a batch](kafka-quiet-partitions.md).
- The Kafka source [asks for its topics' ids](bugs/kafka-skipped-a-recreated-topic.md) before each commit.
- A backup can [begin up to 15 s later](bugs/backup-at-a-late-t.md), because it waits for T.
- If no node answers, a command can [outlast its time limit](bugs/later-urls-were-never-tried.md) by about 5 s for each URL or site.
- While callers without a token flood a node with requests whose replies they do not read, a slow download of the console's files [can be cut off](bugs/strangers-block-scrapes-together.md).
- After a loss of power, an absent machine also [stops T and the lanes whose spare it held](bugs/absent-spare-stops-a-lane.md), which is an open bug.
- For 5 s after a pause of 3 s, a node refuses [erasures](bugs/abandoned-erasure-took-later-records.md) and [some other orders](bugs/late-setting-undid-a-later-one.md).
- For 15 s after a pause with an erasure in it, a node refuses [notes, owners and list entries](bugs/paused-node-listed-an-erased-number.md).
- A busy node [refuses a batch or leaves it in doubt](bugs/busy-node-replied-late.md), where it acknowledged late.
- A slow search [gets 429](bugs/rings-arrived-stale.md), where it was answered late.
- A batch that is sent right after [its denial](bugs/saved-after-its-denial.md) waits for about half a second.
- Traffic that rises sharply in [an outage's first 25 s](bugs/flood-as-an-outage-begins.md) can be refused.
- Large batches on their way to [a silent partner](bugs/uplink-that-has-just-narrowed.md) may be refused. Without a quorum their lane waits.
- Beyond memory, each copy and drop of [a change of triples](bugs/copy-beyond-memory-held-t-back.md) takes 20 to 90 s longer.
- [Edges from before retention was turned on](bugs/expiry-paced-too-late.md) may stay longer.
- On starved machines, [the registry's leader keeps changing](bugs/stuttering-leader.md), at about 2 s without a quorum each time.
- A removal waits until [the alerts are copied](bugs/removed-node-took-its-alerts.md), and each change to them reads one more document.
- After a new disk, whole redundancy [waits for the alerts](bugs/new-disks-lost-the-alerts.md).
- [Two alerts can show the same ring](bugs/merged-ring-stayed-closed.md).
- If [retention is turned off during a backup](bugs/retention-off-during-a-backup.md), the backup is stored but its command fails. Checking for that takes one more request.
- With retention on, a backup usually [reads the graph three or four times](bugs/expired-edges-got-another-window.md) instead of twice, and needs scratch space for that. If edges expire beyond a frozen T, it is stored but its command fails, and restoring it takes `--watermark`.
- For 5 s after a pause of 3 s or more, a node [refuses verdicts, owners and changes of lists](bugs/late-edit-undid-a-verdict.md).

## Disk and memory

- A site [writes its own lanes twice](bugs/death-beside-a-restart.md), so allow room for its `backlog_mb` twice. That copy does not cross the links between sites.
- The logs [grow during a long export or backup](bugs/jobs-had-to-end-within-the-history.md). An export of edges needs a scratch file, and so does [a gzipped pipe](bugs/damaged-gzip-invented-edges.md).
- Each node [replaces one small file and writes to the registry](bugs/t-went-back-with-the-voters.md) every second.
- Each part of the graph has [four replicas instead of three](bugs/death-at-a-lone-shadow.md), which takes a third more disk and a third more memory for tallies and indexes, and applies every change once more.
- Each lane [notes its progress in the registry](bugs/two-old-disks-beside-an-absent-spare.md) with up to two small writes a second, and a takeover needs one more read.
- The voters [keep a record of their past](bugs/old-copy-that-has-run.md), which takes one more document in the registry and one more write a second.
- A rewind that would pass the memory budget [rewrites shards to temporary files](bugs/long-rewind-passes-the-budget.md), which takes time and up to their size in disk.
- With less than about 1 GB of disk free, [such a rewind stays in memory](bugs/spills-filled-the-disk.md) as long as it fits. Beyond that it spills down to 640 MB free, [which can make long exports and late scans fail](bugs/long-rewind-passes-the-budget.md), and then waits for room. One that has spilled begins again below about 256 MB.
- A rename of a file [waits for a listing of the data folder](bugs/listing-raced-with-renames.md) that is under way.
- A node with a memory budget under 64 MB [writes to disk more often](bugs/small-node-passed-its-budget.md).
- While rewrites are behind, the caches [leave more room for new changes](bugs/epochs-outran-the-rewrites.md).
- When the receipts of saved batches have lost a copy, they [cross to the partner site once more](bugs/receipts-kept-two-copies.md), at 32 bytes for each batch.
- After a site's outage, its lanes' receipts [are copied back to it](bugs/receipts-left-at-a-stand-in.md) and to its partner, and `redundant` waits for that. If only one of its nodes can take them, they have two copies instead of three until a spare can be had.
- Receipts are [copied at roughly 128 KB for each round trip](bugs/receipts-flooded-a-narrow-link.md), so `redundant` returns later for a lane that has many.
- The lanes [keep a receipt](bugs/kafka-retry-undid-an-erasure.md) for each batch of the Kafka source.
- Lanes can [take more disk than `backlog_mb`](bugs/lanes-filled-after-a-retirement.md) while T is fresh.
- Every node [keeps every page of alerts](bugs/new-disks-lost-the-alerts.md).
- [Early stages of rings](bugs/first-stage-forgotten-at-a-failover.md) take up to 5 MB, and each scan sends up to 50 kB of them to every site.
- Each start of a voter [makes a few hard links](bugs/refused-folder-was-changed.md), or copies the registry's files where there are none. On a full disk it [may make symbolic links in `/dev/shm`](bugs/rejoining-voter-on-a-full-disk.md) instead.
- Each voter [writes a small file in `/dev/shm`](bugs/restart-beside-an-absent-voter.md) with each sync, and each election [adds a write](bugs/old-copy-that-has-run.md).

## Formats and protocols

- The cluster's format is now 8, since [the protocols between nodes](bugs/leftover-node.md) have changed. Data of formats 5 and 7 is read as it is, but the only way back is a backup from before the upgrade.
- [Backups](bugs/two-backups-at-once.md), [pages of alerts](bugs/confirmed-note-dropped.md), [receipts](bugs/receipts-under-many-names.md) and [ledgers](bugs/vanished-ledger.md) have new versions or fields. The old ones are still read, but earlier releases refuse the new backups.
- The [guard on the log's connections](bugs/plain-bytes-under-tls.md) sets a field of BookKeeper by reflection, which an upgrade of that library can break.
- A named batch and its receipt [each take 8 more bytes](bugs/forgotten-batch-is-denied.md).
- A lane writes up to 2 MB every ten minutes about [the receipts that it has forgotten](bugs/unsaved-batch-gets-410.md), and keeps up to 7 MB of them in its heap. Beyond 32,768 runs of sequences, a look-up of an unsaved batch can get 410.
- Each entry in the list of erasures [names its lane](bugs/lost-erasure-stays-listed.md), which takes about 20 bytes, and reading the list also reads each lane's document in the registry.
- Each entry in that list also has a field that says [whether the erasure was finished](bugs/late-erasure-took-later-notes.md).
- An exported list of erasures [marks those that were lost](bugs/restore-passed-over-a-lost-erasure.md), but only from its first export after the loss was accepted.
- A backup's manifest has [one more field](bugs/drill-was-let-in-again.md), which tells a drill from the cluster that it came from.
- An operator's command that changes the sites or the plan takes [one more request](bugs/order-carried-out-late.md), and the cluster's record has one more field.
- Such a command [writes to the registry once](bugs/restore-did-not-call-off-a-retirement.md) even if it changes nothing.
- A batch that is passed to its lane's leader [says when it was sent](bugs/erasure-delayed-on-its-way.md).
- Nodes have one more kind of call, with which they [tell each other to halt](bugs/last-node-missed-the-rollback-alarm.md) after a rollback.
- A voter's question to the others [says on which machine it runs](bugs/lagging-voter-spoke-for-an-old-disk.md). Earlier builds of the same format ignore that.
- A new call [asks a running voter for its token](bugs/waiting-voter-forgot-a-move.md). Earlier builds of the same format do not answer it, so upgrading a bare majority of three or five voters leaves no quorum until a dead one is back.
- Another call [tells a node that it has been removed](bugs/removed-voter-had-not-heard-yet.md).

## What users must do

- [Stop every node to upgrade](../docs/details/upgrades.md#upgrade-from-format-8-or-older). The [changelog](../CHANGELOG.md) lists the smaller changes.
- Send [no request behind a named batch](bugs/pipelined-batch-saved-after-its-denial.md) on the same connection until its reply has come.
- Let `/livez` through [any proxy in front of the nodes](bugs/any-200-was-an-acknowledgement.md).
- Give `--international`, or `international=True` in Python, for [international numbers without a `+`](bugs/national-number-saved-as-another.md).
- If your Kafka settings [name a group](bugs/two-clusters-split-a-topic.md) and you gave no `--group`, add `--group tercet` to keep your offsets. Set the offsets when a topic has [dropped unread messages](bugs/kafka-skipped-dropped-messages.md).
- Use [`tercet accept-loss`](bugs/accepted-loss-halted-nodes.md) when a lane has lost every copy of some records. Retiring a site no longer does that.
- Restore every machine [with the same configuration, release and backup](bugs/restored-with-two-configurations.md). A cluster restored from an older backup needs [a new place for its backups](bugs/drill-backup-passed-for-the-newest.md).
- Send an `edit_id` with [edits of alerts that you retry](bugs/confirmed-note-dropped.md). In the console's CSV, `first_in_touch` is now [`first_received`](bugs/arrival-shown-as-first-call.md).
- Give each node [a heap of 96 MB, and 64 MB more for each part that it leads](bugs/heap-too-small-for-its-parts.md), or it will not start.
- State `parts` in the configuration if you want [that refusal to come early](bugs/heap-check-counted-other-parts.md), since otherwise it comes only once most voters are up and a new cluster has been founded.
- Give `--watermark` to [restore a cluster that was itself restored](bugs/drill-backup-is-newest-for-a-while.md), for as long as its predecessor's backups are in the same place.
- Check on a Kafka source that crashed and stayed down for over two hours, since it [may need an operator](bugs/kafka-replay-undoes-an-erasure.md).
- After replacing the token key, run the new command [`tercet token revoke-older`](bugs/revocations-stayed-full.md).
- Give that command [`--key-replaced`](bugs/revoke-older-revived-a-token.md), or it is refused if 6,000 unlisted ids are revoked.
- If you [turn retention off while edges are left from seven settings](bugs/retention-could-not-be-turned-off.md), restore a backup to have it on again.
- Let your scripts expect [exit code 6, which means that a change is in doubt](bugs/refused-change-was-carried-out.md), when a change finds no quorum.
- Keep the connection [open in both directions](bugs/saved-after-its-denial.md) until a named batch has its reply.
- Give `international=True` in Python for [arrays and other tables](bugs/national-number-in-an-array.md) too.
- Give `--region` or `--international` at [a site that has only taken a region over](bugs/taken-region-hid-national-numbers.md).
- Give `trustVoterDisk` to [put a cluster back from copies](bugs/rollback-that-no-running-node-has-seen.md) on machines that have kept running.
- Replace the token key after [12,000 revocations](bugs/revocations-without-a-bound.md).
- Over HTTP, send `seen_version` with [retention and revocations](bugs/late-setting-undid-a-later-one.md). The command does, at one more request.
- On a restored cluster, let `alerts --to-kafka` [read the whole feed](bugs/drill-hid-inherited-alerts.md) when it starts, and after a drill the whole topic.

## Targets that were not reached

The project did not reach four of its targets, and these fixes did not try to. It misses several of its [targets for speed](past-runs.md). The graph and the tallies still have a replica store each, where there was to be one. [Rings that form slowly](../docs/alerts.md) are missed on a busy network. There is [no single sign-on](console.md).

## The fixes of format 10

We compared the release `3b9a6fe8` with `944d933e`, with `bin/benchmark --rate max --records 120M`. They took turns for three rounds on a machine with 32 AMD EPYC cores that ran nothing else, and every run equalled a full recount.
The fixes on the data's path were the [fixed array of credits](bugs/credits-filled-the-heap.md), the [first calls](first-calls.md), [rewrites and feeds in pieces](bugs/whole-rows-and-epochs-on-the-heap.md), the [charge for unread replies](bugs/large-calls-filled-the-heap.md), and the [name in each request to a bookie](bugs/swapped-addresses.md).

| | Before | After |
|---|---|---|
| Million records a second | 3.11, **3.87**, 4.30 | 3.86, **4.30**, 4.48 |
| Thousand records for each second of the nodes' processor time | 136, **157**, 169 | 164, **170**, 171 |
| Oldest T in seconds | 8.6, **6.9**, 6.7 | **6.6**, 6.6, 7.9 |

These runs show no cost, and no gain either: the host was busy during the first run, and both commits grew faster from round to round. The fixes were timed only together. This workload has no records that are dated in the past, so it does not show what their second look-up costs.

We repeated that with `454a9365`, in which a lane [takes only what it has seen counted](seen-counted.md). Again every run equalled the recount.

| | Before | After |
|---|---|---|
| Million records a second | 3.30, **3.72**, 3.83 | 3.60, 3.26, **3.53** |
| Thousand records for each second of the nodes' processor time | 139, **150**, 160 | 151, 165, **161** |
| Oldest T in seconds | 9.2, **8.0**, 7.5 | **6.3**, 6.5, 5.3 |

The median rate is 5% lower, which is within the noise of runs that last 35 s and include the slower start. T was fresher in every run.

A third comparison was with `7e9d6616`, which has further fixes and caps the room that a lane is granted at once. The host was busy in all six runs, and each equalled the recount.

| | Before | After |
|---|---|---|
| Million records a second | **2.63**, 2.44, 3.19 | 2.21, **2.41**, 2.90 |
| Thousand records for each second of the nodes' processor time | 124, **131**, 152 | 130, **139**, 152 |
| Oldest T in seconds | 7.4, 7.1, **7.2** | **5.6**, 5.6, 5.1 |

The rate was lower in each round, and by 8% at the median, while a record took no more processor time. The start probably explains that: in the last round, the first five seconds let in 1.75 million records, against 24 million before.

A fourth comparison was with `b9bf5ebe`, which adds the tickets for large batches, the heap's budget and the clues from lowered dates. Each run equalled the recount.

| | Before | After |
|---|---|---|
| Million records a second | 3.08, **3.57**, 3.66 | **3.45**, 3.63, 3.29 |
| Thousand records for each second of the nodes' processor time | 135, **154**, 155 | 153, 170, **157** |
| Oldest T in seconds | 8.5, 7.1, **7.5** | **5.5**, 4.9, 5.5 |

The median rate is 3% lower, which is within the noise. This workload uses neither Kafka nor files, and lowers no date, so those fixes are not in these figures.

The last was with `978fa6b0`, in which large batches also wait for room before they are encoded. Each run equalled the recount.

| | Before | After |
|---|---|---|
| Million records a second | 3.58, **3.58**, 3.74 | 2.80, **3.30**, 3.50 |
| Thousand records for each second of the nodes' processor time | 147, **158**, 163 | 143, **149**, 163 |
| Oldest T in seconds | 7.8, 6.8, **7.1** | 6.7, **6.4**, 5.7 |

The rate was lower in each round, and by 8% at the median. The host was busy during the new commit's first run. These runs cannot tell how much of that is the wait for room.

## The fixes of 0.4.0

`025c0780` and `e58d7a5b` took turns at `bin/benchmark --rate max --records 140M`, on 32 AMD EPYC cores that ran nothing else. Every run was exact by a full recount.

| | `025c0780` | `e58d7a5b` |
|---|--:|--:|
| M records/s | 4.30, 4.26, 3.68 | 4.05, 4.16, 4.32 |
| Copies between sites | 2.37, 2.96, 2.28 | 2.25, 2.13, 2.40 |

The difference is within the noise, so the tunnels' new brake does not hold the peak back. The host was busy in two of the release's runs, and in one of the others.
In three such turns at `--rate 2M --seconds 60`, the earlier `483cee43` was exact too, and used as much processor time as the release. Its p99 was not kept.

Look-ups, listings, exports, an idle cluster and an unthrottled Kafka backlog have not been timed since these fixes. [A throttled backlog is slower](bugs/kafka-backlog-is-fetched-twice.md).
