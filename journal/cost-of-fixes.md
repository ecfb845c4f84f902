# What the fixes of January 2027 cost

These fixes put right answers before speed and availability. On one machine they cost **no throughput that we could measure, and 8% more disk** in a short run. Some faults now cause a longer wait, and the upgrade takes a stop.

## Speed

We compared `789b7753`, from before the fixes, with `eaa5dd99`, which has most of them. They took turns for three rounds on one otherwise idle virtual machine of 32 cores, with ten nodes and the `carrier` workload. All twelve runs were recounted in full, and were right. The medians are in bold.

| `bin/benchmark --rate max --records 120M` | Before | After |
|---|---|---|
| Million records a second | 3.44, 3.99, **3.81** | **3.74**, 4.03, 3.59 |
| Thousand records for each second of the nodes' processor time | 125, 143, **138** | **137**, 149, 130 |
| Refusals | 863, **178**, 45 | **416**, 0, 1,087 |
| Bytes of disk for each edge, with the logs | 145.2, 144.4, **144.9** | 155.6, **156.7**, 157.3 |

| `bin/benchmark --rate 2M --seconds 30` | Before | After |
|---|---|---|
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Time until a record is in an answer, median in ms | 915, **909**, 906 | 896, 931, **928** |
| The same, p99 in ms | **1,572**, 1,460, 1,582 | 1,449, 1,548, **1,472** |
| Time to answer a question, median in ms | 206, **200**, 199 | 200, **219**, 221 |
| Busy cores | 17.3, 15.8, **15.9** | **16.5**, 17.1, 16.1 |
| Bytes of disk for each edge, with the logs | 164.4, 162.6, **163.3** | 178.3, 175.2, **176.6** |

The median rate fell by 2%, but runs of the same commit differ by up to 16%, so three runs could hide a loss of a tenth. Two runs answered questions 20 ms later, which may be real. Only the growth on disk is clearly more than noise. It is 6 to 7 bytes a record, about the size of the third copy described below.

**We did not measure** later commits, separate machines, TLS, a graph beyond memory, long runs, or speed during faults, exports and backups. The figures below come from each fix's own page.

## Availability

*T* is the time up to which answers are exact, a *lane* is one of a site's logs of incoming records, and the *registry* is the cluster's shared state, which needs a quorum of voters.

- A lane has [a third copy](bugs/death-beside-a-restart.md). That node's death pauses the lane for up to 2.5 s, and [stops it while there is no quorum](bugs/spare-dies-without-a-quorum.md), which is an open bug.
- After [all machines were suspended together](bugs/clock-leap-stopped-ingest.md), batches are refused for up to 72 s in place of 7.5 s. After more than two hours, an operator must restart the cluster.
- A batch whose node has spent its share of a quota is [refused if an election takes over 2.5 s](bugs/three-deadlines-for-one-batch.md). On a quiet lane, a batch of over 192 kB [waits for up to three more round trips](bugs/large-batch-on-a-narrow-uplink.md).
- A [retired site](bugs/restart-after-a-retirement.md) no longer helps to make a quorum, and while too few voters are left, [each restart needs the operator](bugs/trust-that-outlasted-its-start.md).
- Reading or editing alerts takes [one more round trip to the quorum](bugs/t-went-back-in-alerts.md), and a default watch cannot begin at a site that is cut off.
- A search for rings fails if it needs [over 10 s](bugs/ring-search-blocked-reads.md) or [too much heap](bugs/ring-question-unbounded.md). Scans that are far behind [skip a stretch](bugs/scans-never-caught-up.md), whose rings raise no alert.

## Disk

- A site [writes its own lanes twice](bugs/death-beside-a-restart.md), so allow room for its `backlog_mb` twice. Nothing more crosses the links between sites.
- The logs [grow during a long export or backup](bugs/jobs-had-to-end-within-the-history.md). An export of edges needs a scratch file, and so does [a gzipped pipe](bugs/damaged-gzip-invented-edges.md).
- Each node [replaces one small file and writes to the registry](bugs/t-went-back-with-the-voters.md) every second.

## Formats and protocols

- The cluster's format is now 6, since [the protocols between nodes](bugs/leftover-node.md) have changed. Data of format 5 is read as it is, but the only way back is a backup from before the upgrade.
- [Backups](bugs/two-backups-at-once.md), [pages of alerts](bugs/confirmed-note-dropped.md), [receipts](bugs/receipts-under-many-names.md) and [ledgers](bugs/vanished-ledger.md) have new versions or fields. The old ones are still read, but earlier releases refuse the new backups.
- The [guard on the log's connections](bugs/plain-bytes-under-tls.md) sets a field of BookKeeper by reflection, which an upgrade of that library can break.

## What users must do

- [Stop every node to upgrade](../docs/deployment.md#upgrade-to-a-newer-format). The [changelog](../CHANGELOG.md) lists the smaller changes.
- Let `/livez` through [any proxy in front of the nodes](bugs/any-200-was-an-acknowledgement.md).
- Give `--international`, or `international=True` in Python, for [international numbers without a `+`](bugs/national-number-saved-as-another.md).
- If your Kafka settings [name a group](bugs/two-clusters-split-a-topic.md) and you gave no `--group`, add `--group tercet` to keep your offsets. Set the offsets when a topic has [dropped unread messages](bugs/kafka-skipped-dropped-messages.md).
- Use [`tercet accept-loss`](bugs/accepted-loss-halted-nodes.md) when a lane has lost every copy of some records. Retiring a site no longer does that.
- Restore every machine [with the same configuration, release and backup](bugs/restored-with-two-configurations.md). A cluster restored from an older backup needs [a new place for its backups](bugs/drill-backup-passed-for-the-newest.md).
- Send an `edit_id` with [edits of alerts that you retry](bugs/confirmed-note-dropped.md). In the console's CSV, `first_in_touch` is now [`first_received`](bugs/arrival-shown-as-first-call.md).

## Targets that were not reached

The project did not reach four of its targets, and these fixes did not try to. It misses several of its [targets for speed](../docs/performance.md). The graph and the tallies still have a replica store each, where there was to be one. [Rings that form slowly](../docs/alerts.md) are missed on a busy network. There is [no single sign-on](console.md).
