# The feed of changed counts

## The problem

A fraud model's feature store needs every subscriber's counts, about once a minute. The only way was a full export with an operator's token, which is 900M rows each time.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Tallies push each epoch to Kafka | Rejected. A slow broker would hold up counting or need a queue, and two replicas would have to agree on who sends. |
| The reader compares two exports | Rejected. Every row crosses the network in each round, and the reader must store them. |
| Replay the tally's log between two watermarks | Rejected. It holds differences by id, so the counts and numbers must be read from the table anyway, and the cost grows with the length of a round. |
| **Scan the table for records that changed after the last watermark** | Chosen. Each record already has that epoch, and those who have left are among the tombstones. Nothing new is stored, and the cluster keeps no state for a reader. |

The scan lists whoever has changed at all, even back to the same counts. That is what makes resuming safe: every row of a round that was cut short is overwritten by the next whole one. Listing only net differences would leave such a row wrong for good.

A number that has left and come back has two ids. Its old id must not give zeros, which might arrive after the new id's counts, so leavers are looked up before they are listed.
The first version undid later entries oldest first, as the export did. Sums do not care, but the pointer to the previous change does, so it listed subscribers who had not changed. `ChangesTest` caught that.

A snapshot does not say who has left. For Kafka, the command therefore reads the topic's keys, and sends a tombstone for each that the snapshot lacks. It cannot do so for JSON, so there it ends with `history_gone`, rather than leave an erased number in somebody's store.

## Results

`experiments/other-systems/measure changes`, three runs on one 32-core machine with ten nodes at 2M records/s. One round covers a minute of a young graph, in which nearly every subscriber changes.

| Run | Rows as JSON | Seconds | The nodes' processor-seconds in the 8 s before the round, in its first 8 s, and in the next 8 s |
|--:|--:|--:|---|
| 1 | 7.5M | 18 | 166, 155, 146 |
| 2 | 7.5M | 13 | 162, 161, 152 |
| 3 | 7.5M | 10 | 130, 142, 127 |

The cost is within the drift of the load. The quietest run, the third, puts it at 13 processor-seconds, or 1.4% of a minute's work. No batch was refused, and T was at most 1.9 s old, against about 1.1 s before.
A round scans every id, so 900M subscribers will cost more. That has not been measured.

One shortened run of `463406fb` wrote to a real broker on the same machine, from cold nodes at 2M records/s. Its round covered about half a minute and at most 6.0M subscribers, and took 19.7 s. No batch was refused, and T was at most 4.3 s old, the cold start included.
The nodes kept 17.0 cores busy, against 15.6 before, which is 3% of a minute's work. But the load ended at about the same time as the round, so that may be too low.
