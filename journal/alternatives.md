# What Tercet builds on, and why it is not Kafka with Flink

This page was written when lanes had two copies, and its comparisons are of that design. A lane now has a third copy at its own site, which adds nothing to the long links.

Tercet has one idea of its own: send each edge only to the sites that need it, and count each triangle once, where its
last edge is processed. This page says which of the remaining work is done by existing systems, and why some obvious
candidates lost.

Unless a link says otherwise, the figures come from throwaway prototypes that were measured in January 2027 and are not in
this repository. Most are single runs on shared virtual machines, whose links lost no packets. Trust the large ratios only.

## What it takes from ZooKeeper and BookKeeper

Both run inside the node's process, so an operator deploys one program.

| | Tercet takes | Tercet adds |
|---|---|---|
| **ZooKeeper**, one voter at each site | Consensus on a few small documents: the watermark T, the plan, and which node leads each lane | A voter with an old, empty, damaged or foreign disk catches up before it votes. Retired sites' voters are left out of the quorum, which replaces ZooKeeper's own test for one. Failures are detected by gossip, since waiting for a session to expire took 3 to 7 s |
| **BookKeeper**, one bookie on each node | The journal on disk, checksums, the wire protocol, and fencing of an old writer | The choice of the bookies, finding the end of a ledger after a failover, and repair |

Tercet does not use BookKeeper's own ledger recovery. With two copies, that recovery believes a single reply of "no such
entry". A bookie whose disk had been rolled back by 8 s made it **drop 319 of 548 acknowledged entries, with no error**.
BookKeeper's integrity check, which puts suspect ledgers "in limbo", did not help (320 of 560 were lost), because an old
disk still has a valid cookie and so is never suspected. Forcing the check at every start made recovery fail when both bookies
had restarted. [The replicated log](log.md) describes the rule that Tercet uses instead.

The price of embedding is high. Tercet subclasses four of ZooKeeper's internal classes and four of BookKeeper's. With its own rules for starting and for a quorum, it maintains a part of a consensus protocol, which the simulation mostly does not run.
That is the main risk in upgrading either system, and [many bugs](bugs/README.md) lay there.

## Why the log is not Kafka

An acknowledgement must mean "fsynced at two sites", at the least cost on the long links. We ran both systems on 15 machines at
five sites, with entries of 80 kB. Each pair of figures is for a writer in Oslo, and then one in Singapore.

| | BookKeeper, two copies | Kafka, three replicas and `min.insync.replicas=2` |
|---|--:|--:|
| Copies that cross between sites | 1.002 | 2.0 |
| Median acknowledgement at 3 MB/s | 44 and 170 ms | 169 and 317 ms |
| Median acknowledgement at 32 MB/s | 44 and 170 ms | 3,430 ms, and did not keep up |
| Failover after the writer loses power | 5.1 and 8.0 s | **3.9 and 7.7 s** |

Kafka needs a third replica to keep writing when one site is lost, and sends every byte to it. A BookKeeper writer sends one
copy, and chooses another partner only when it must. Kafka is still a good way to [bring records to a site](../docs/kafka.md).

## Why the counting is not Flink

| On 8 cores | Records a second | |
|---|--:|---|
| Flink SQL: a three-way self-join | 23,000, and it did not finish a million records | It stores every path of two edges |
| A hand-written Flink job, state in RocksDB | 100,000 | One layout was tried, so this is a floor |
| A hand-written Flink job, state on the heap | 1,600,000 | About 400 lines, and exact |
| The same job tuned, against Tercet's core ([repeatable](flink-peer.md)) | 2.5 to 4.2 million against 4.3 to 4.9 million | Tercet uses half the memory |

In [the latest comparison](past-runs.md), Tercet's core ran at 1.6 to 2.6 times the tuned job's rate on that workload. On the two others that were tried it is slower, at 0.8 to 0.9 and 0.6 to 0.75 times.
So speed is not the reason. Flink has no hot standby: after a failure it reloads the
state from a checkpoint, which for a large graph takes far longer than the 15 s that Tercet promises. It also gives no control
over which bytes cross which link. Tercet's plan sends 10.2 bytes a record between sites, where sending everything everywhere
took 25 in an earlier version ([routing](routing.md)).

## Why placement is not Helix

Apache Helix 2.0.1 ran well beside our libraries, and balanced, throttled and re-replicated as documented. Two things decided against it.

- When a second change arrived during a move, it dropped a replica before the new one was ready, in 5 of 6 tries. Tercet would still
  need its own rule for when a copy may be deleted, and that rule is the hard part.
- Its decisions would be made outside the simulation, which is where Tercet tests everything that deletes data.

What it would have saved is small. A table that keeps shards in place and moves them from the fullest node to the emptiest took 34 lines. It
copied 0.9 to 1.0 times the least possible, where Helix's default strategy copied 1.2 to 4.4 times as much.

## Why the graph is not in RocksDB

The graph is on SSD, in [immutable files of our own](shard-files.md). Before choosing, we compared RocksDB with a prototype of
those files, on 148 million edges of mean degree 200. Times are CPU time for one record, read from disk.

| | Bytes an edge | A repeated edge | A new edge |
|---|--:|--:|--:|
| Own files, read with io_uring | 6.8 | 5 µs | 15 µs |
| Own files, blocking reads | 6.8 | 19 to 22 µs | 39 to 49 µs |
| RocksDB as a read-only file under our own row format | 6.9 | 21 to 30 µs | 44 to 60 µs |
| RocksDB, rows with merged appends | 7.6 | 52 to 72 µs | 127 to 153 µs |
| RocksDB, a key for each neighbour | 17 | 28 to 33 µs | 250 to 257 µs |

RocksDB comes close only when our code does the compression and the merging, which leaves it little to do. Its files would also
bypass the simulated disk. The RocksDB jar in the release is BookKeeper's, which keeps its index there.

## The rest

Sockets and TLS (Netty), HTTP (Jetty), JSON and CBOR (Jackson), tokens, metrics (Micrometer), the command line (picocli) and charts are libraries.
The frames between nodes are our own, because [gRPC cost too much](calls.md).
Gossip and the cooperative scheduler are our own, because a library's threads would run outside the simulation. That was a
judgement: no membership library was measured.
