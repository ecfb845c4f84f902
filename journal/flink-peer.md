# The counting core against a hand-written Flink job

The target: on 8 cores, at least 3 times the peer's rate in at most half its memory. **The rate is missed.** The core
takes half the peer's CPU time on both workloads. Live memory meets the target on `carrier` and just misses it on `kronecker`.

`CORES=24-31 ROUNDS=1 experiments/flink-peer/run.sh carrier:60000000 kronecker:8000000`, and again with the larger sizes.
Flink 2.3.0 and JDK 25. **The machine was shared**, with load averages of 56 to 108 on 32 cores, and the pinned cores
were not reserved: neither side averaged more than 5.1 of the 8. So the rates and their ratio are loose, and the CPU
ratio is the figure to trust. One run each.

| Stream | M records/s: Tercet / Flink | Ratio | CPU s | Ratio | Live MB | Share | Peak RSS, MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `carrier`, 60M | 1.67 / 1.38 | 1.2 | 109 / 221 | 2.0 | 622 / 1,837 | 34% | 1,314 / 7,370 |
| `carrier`, 100M | 1.33 / 0.90 | 1.5 | 167 / 349 | 2.1 | 1,015 / 3,326 | 31% | 1,809 / 12,304 |
| `kronecker`, 8M | 0.61 / 0.23 | 2.6 | 64 / 128 | 2.0 | 275 / 501 | 55% | 855 / 2,906 |
| `kronecker`, 16M | 0.44 / 0.20 | 2.2 | 140 / 276 | 2.0 | 456 / 883 | 52% | 1,128 / 4,808 |

In every run the two agreed on the global count at each epoch and on every subscriber's final count. They share only
the stream, the hash function and the map that holds the totals.

Live memory is the heap after a full collection, plus the graph's native blocks; Flink's 64 MB of network buffers are
left out. Peak RSS flatters Tercet, since the peer's heap was not capped and holds garbage.

## The peer

It reads, drops repeats by edge, closes wedges in 8 colour slices and keeps totals, as keyed state in event time. To be fair to it:

- State is flat primitive arrays with dense ids, messages are whole batches, and cache misses are overlapped as ours are.
- Apex credits are summed in an array before they are sent. Its set of edges grows by half, not by doubling.
- Checkpoints are off, since the core's figure has no log writes in it either. `FLINK_OPTIONS` turns them on; one small
  run with them gave the same answers. Restoring from one was not tried.
- Its clock starts at its first record, after Flink is up. Both sides have the same JVM, collector, young generation and huge pages.
- Tercet also counts contacts, which the peer is spared.

## Where the difference comes from

Little of it should be blamed on Flink itself. Flink gives a subtask one thread and private state, so the peer needs 8
slices that each look up both ends of every edge, and a separate set of edges. The core shares one graph among 8 threads and
sifts in it. That also means this is the core's best case: a real site has several slices ([layout.md](layout.md)).

A profile of the core on `carrier` (40M records) puts 24% in look-ups and their cache misses, 20% in inserting into rows
and moving bytes, and 10% in intersecting. On `kronecker` 41% is walking long rows. No one part holds the missing third.
The next things to try are a filter that tests several entries an instruction, once the Vector API leaves incubation, and
flipping a sifted entry while its row is in cache for the intersection, which would save one of a new edge's five look-ups.
