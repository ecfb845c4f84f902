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

**The fence.** At first a crashed writer's late message was noticed, but not kept out, so one watermark could be wrong. `SoleWriter` now writes in transactions under an id made of the topic and the cluster, and a successor's start makes the brokers refuse its predecessor. Each transaction holds only the pages that are at hand, since one for a whole round would time out while the command outwaits an outage. A lone broker with Kafka's defaults has no transactions. At first the command only warned there, so a late message could still be vouched for. Kafka has no other fence, so such brokers are now refused. A watermark's transaction is also aborted if its offset shows that anybody else's message has come just before it.

**What no writer can mend.** The cleaner swaps segments one by one, oldest first, and a reader's fetches are no snapshot. So a reader can meet a cleaned segment, which has lost a row, before one that still has the watermark which vouched for that row. The watermark must come after its rows, and only the cleaner can remove it, so no order of messages avoids this. The cleaner leaves everything alone that is younger than `min.compaction.lag.ms`, so a watermark of that age is whole. Each watermark therefore has a `valid_until`, and only unexpired ones and the newest are promised. The cleaner goes by the messages' timestamps, so a writer never gives one that is earlier than the last watermark's.

**Other brokers, and fewer rights.** The writer expected exactly one extra offset for each transaction, and Redpanda's source shows that it takes two. It now reads any wider gap, and goes on if that holds no message. On Kafka this costs nothing. A user who may not read the brokers' settings was taken to have no transactions, and now simply tries. And a `transactional.id` in a shared `--kafka-config` no longer reaches the producers of dead letters and alerts, which it ended.

**The topic of alerts** had the same fault in small: if it was created again or lost its tail while the command ran, it got only the later events. A tester saw that on real processes. The command now looks at the partitions' ends before each poll, and sends every event again if one has gone back. Each event also carries the sum of those ends, by which a restart notices that one partition has lost events which are older than another's last.

**Test.** `ChangeTopicChecks`, which `OtherSystemsTest` runs against a real broker that compacts. The readers in the older tests and in the testers' scripts failed on a withdrawal, and now skip exactly that message. A reviewer found them as strict as before. `TopicAdminTest` covers the wait for a transaction's markers, though not that `ChangeTopic` calls it. `ChangeTopicLimitsTest` covers the late message, the refusal, `valid_until` against a real cleaner, and extra markers, which stand in for Redpanda.

**Cost.** Readers must skip a new kind of message under the key `watermark`. The command needs to describe the topic's configuration, and each round makes four more requests to the brokers. It also needs the right to use its transactional id, and each write waits for a commit.
