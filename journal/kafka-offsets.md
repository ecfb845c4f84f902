# Kafka's offsets live in the cluster

A message that is saved twice gets a later stamp the second time, which undoes any erasure in between. Counts do not mind repeats, so this is the only reason to save each message exactly once.

The source used to name each batch in the metadata of the group's commit before it sent it, so that a replay had the same name and kept its stamp. That worked only while the brokers kept the commit, the site kept the receipt, and the messages were read as before. Each exception had got a rule of its own, with checksums, bundles and guesses about which partitions might hold repeats. [One had no cure](bugs/offsets-that-went-back-undid-an-erasure.md): lost commits look just like a restart.

## The options

| Option | Verdict |
|---|---|
| An erasure bars its number | Not built. Later calls are promised to count, and numbers are given out again |
| Keep the same names in the registry instead of the commit | Not built. Every batch would wait for the quorum, and all the other rules would stay |
| Send a replay with the time of its first reading, and let the node leave out numbers erased since | Not built. An erasure between that check and the stamp is still undone |
| A batch moves its partitions' offsets, and its lane refuses it unless it begins where they are | Built |

The last needs no names, receipts or held batches. If two sources race in a rebalance, the lane takes one, and the other looks the offset up. A site that loses its last batches loses their offsets too, so the source reads those messages again by itself.

## The choices within it

| Question | Answer | Why |
|---|---|---|
| Where are they kept? | In the batch, and then in the receipts' log, which gets all of them again before each trimming | That log already outlives the lane's. The price is that one lane must take all of a partition |
| How many batches has a partition in flight? | One, of about 100,000 records at most | Ranges that arrive in any order would need a set of them, and holes after a crash |
| What about calls of many minutes? | Such a batch has several dates | A batch for each minute would make a half-saved run of messages, whose meaning depends on the options |
| What names a topic? | Its id | A topic that is created again has its old name. Brokers without ids are refused. A checksum of the last message would have served them, but leaves a trace of it for ever |
| Is the group part of the key? | Yes | Two groups may read different fields of one topic, and would otherwise take each other's messages |
| What if the sources move to another site? | A look-up asks all lanes, and the latest stamp wins | An absent site's partner answers for it. Sources that feed two sites at once are not fenced from each other |
| Is an offset that was set by hand only advice too? | No. It is followed, and what is read again is checked against the erasures | It is how operators skip a gap and repair a loss. Ignoring it would have lost those messages without a word |
| Does a source of format 10 go on? | Until the first new commit, whose metadata it refuses | The new source refuses a cluster that is not finalized, so only one way of saving had to be kept |

The wrong guess was that a partition without any offset has never been read. [It may have been](bugs/offsets-that-went-back-undid-an-erasure.md#the-cluster-keeps-the-offsets).

[A later page](kafka-replays.md) gives the offsets owners, and changes what counts as a replay.

## Measured

The source's own classes went from 2,874 lines to 2,100, and the nodes and the client gained about 600.

A broker, three sites of one node and the source shared four cores. The time is in seconds, from the source's start until a backlog of 2M one-line messages is acknowledged. The builds took turns, and the first run also filled the graph.

| Partitions | `3cb1708c` | Offsets in the cluster |
|--:|---|---|
| 1 | 15.0, 5.9, 5.4 | 6.3, 11.3, 10.8 |
| 12 | 10.8, 5.5, 5.7 | 6.6, 7.4, 7.3 |

So a backlog is read more slowly. The likely cause for one partition is its one lane, whose share of the site's configured rate was 200,000 records/s. That was not tested.

**Measured again later,** with the same backlog in one partition, on four crowded cores. The builds did not take turns, and each one's first run, which filled the graph, is left out. The source's start took 3 to 4.7 s of each figure.

| `3cb1708c` | `9b17bb20` | `9b17bb20`, 12 partitions |
|---|---|---|
| 7.3, 7.8, 8.6 | 9.2, 8.3, 7.4, 9.1 | 7.2, 7.5 |

The factor of two did not show again, and nothing was refused. After the start, one partition is read at about 410,000 messages a second against 500,000, in an even run of one batch at a time. A second batch in flight might close that gap, but needs ranges that may arrive in any order.

Two sources then shared 600,000 messages in 12 partitions, on three sites of two nodes. Each of 60 numbers was erased once its last call was counted. Meanwhile sources were killed, each node of their site was killed, the site was cut off, and a source was paused for 25 s with batches in flight. At last all nodes and sources were killed, and the group was deleted. The count was exact, and no erased number came back.

Real processes also went through an upgrade from a source of format 10 that was killed, a broker's loss of a partition's end, a reset, and a move to another site while the first was cut off.
