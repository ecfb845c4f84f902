# A watermark in Kafka vouched for rows that were not there

| What happened to the topic | What a reader got | Now |
|---|---|---|
| A compaction ended in the middle of a round | 14,575 of 30,001 subscribers at the watermark before it | The watermark is withdrawn under its own key before the next row, so the same compaction removes it |
| It got more partitions | 10 of 12 erased numbers, for good | Refused |
| It was created again, or was new beside `--after` | Watermarks, and 10 of 1,010 subscribers | A snapshot |
| The broker created it, with `cleanup.policy=delete` | Watermarks, and no rows once they had expired | Refused |
| A crashed writer's row arrived late | An erased number, for good | A snapshot |

**Found by** two testers, on real processes with a real broker.

**Cause.** A watermark was a bare number, which did not say whose rows it vouched for.

**Fix.** A watermark is given only if every offset since the last one holds a message of this writer. Its header has the number of partitions, the log's start, and the offset for which it was written, and whoever resumes checks those. That also covers a broker that loses its tail, and a mirror. A topic of an earlier release has no such header, so it gets one snapshot, which mends it.

| Option that was not taken | Why |
|---|---|
| Only `min.compaction.lag.ms` | It moves the place where a compaction ends, but that is still in the middle of a round |
| One timestamp for a round, so that segments end between rounds | A large round still fills a segment, or the cleaner's buffer |
| A tombstone as the withdrawal | It expires, and takes the position and the cluster's name with it |
| Tombstones in a moved key's old partition | Kafka orders nothing between partitions, so a reader could apply one after the new row |

**The fence.** At first a crashed writer's late message was noticed, but not kept out, so one watermark could be wrong. `SoleWriter` now writes in transactions under an id made of the topic and the cluster, and a successor's start makes the brokers refuse its predecessor. Each transaction holds only the pages that are at hand, since one for a whole round would time out while the command outwaits an outage. A lone broker with Kafka's defaults has no transactions. There the command warns, and only notices such a message. Kafka has no other fence and no conditional append, so a message that lands between the last look at the topic and the watermark is vouched for, until the snapshot that follows. Refusing such brokers would rule that out, but would end every feed that runs on them.

**What no writer can mend.** The cleaner swaps segments one by one, oldest first, and a reader's fetches are no snapshot. So a reader can meet a cleaned segment, which has lost a row, before one that still has the watermark which vouched for that row. The watermark must come after its rows, and only the cleaner can remove it, so no order of messages avoids this. The cleaner leaves everything alone that is younger than `min.compaction.lag.ms`, so a watermark of that age is whole.

**The topic of alerts** had the same fault in small: if it was created again or lost its tail while the command ran, it got only the later events. A tester saw that on real processes. The command now looks at the partitions' ends before each poll, and sends every event again if one has gone back. Each event also carries the sum of those ends, by which a restart notices that one partition has lost events which are older than another's last.

**Test.** `ChangeTopicChecks`, which `OtherSystemsTest` runs against a real broker that compacts. The readers in the older tests and in the testers' scripts failed on a withdrawal, and now skip exactly that message. A reviewer found them as strict as before. `TopicAdminTest` covers the wait for a transaction's markers, though not that `ChangeTopic` calls it. `ChangeTopicLimitsTest` shows the late message and the race with the cleaner, each marked `@KnownBug`. For the race it joins what a real broker gave before and after a cleaning.

**Cost.** Readers must skip a new kind of message under the key `watermark`. The command needs to describe the topic's configuration, and each round makes four more requests to the brokers. It also needs the right to use its transactional id, and each write waits for a commit.
