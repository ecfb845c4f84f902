# How a site's graph is split and stored

This page is about the first core, which is now [an experiment](../experiments/by-neighbour/README.md). [Shard files](shard-files.md) replaced it.

The tables come from a virtual machine with 8 AMD EPYC cores that ran nothing else, though its host was shared. Each figure is
one run, and times there vary by 10% or more. Bytes are exact. "What we got wrong" was measured earlier, on 32 cores at load
averages of 50 to 180. Later work on speed is in [kernel-speed.md](kernel-speed.md).

## The problem

Ten billion edges must fit in 96 bytes each over the whole cluster. Tallies and JVMs take about 20, and replicas halve the
rest: 38 bytes. An edge is counted at about 1.3 sites, in both directions, and only kept at 0.8 more. Each slice also
has a row for nearly every local subscriber and for many foreign ones, which we put at 0.9 rows an edge. So a row's
overhead matters as much as an entry's.

## Slices or colour cells

A slice keeps, for every subscriber, the neighbours that hash to it, and sees every new edge. A cell belongs to a triple
of colours, and sees only edges within it. Both were run on the same kernel, one thread a part; a site's rate is its
records over the CPU time of its slowest part. `experiments/colour-cells/run.sh`:

| Stream | Parts | Site rate, M records/s: slices / cells | CPU s: slices / cells | Bytes an edge: slices / cells | Parts sent an edge |
|---|--:|--:|--:|--:|--:|
| `carrier`, 10M | 4 | 5.30 / 3.05 | 7.4 / 8.5 | 16.7 / 32.0 | 4 / 2 |
| | 10 | 5.57 / 3.61 | 16 / 14 | 20.9 / 48.5 | 10 / 3 |
| | 20 | 5.97 / 6.29 | 31 / 17 | 27.0 / 66.1 | 20 / 4 |
| `kronecker`, 2M | 4 | 1.59 / 0.88 | 4.5 / 5.8 | 17.8 / 34.9 | 4 / 2 |
| | 10 | 2.21 / 1.17 | 7.8 / 8.1 | 18.3 / 54.0 | 10 / 3 |
| | 20 | 2.94 / 1.98 | 12 / 10 | 19.7 / 71.0 | 20 / 4 |

**Slices stay.** At 4 parts cells need twice the memory, which alone breaks the budget. With many parts cells do less work in all, but
unevenly: at 10 parts the three-colour cell has 22% of the memory. Slices scale poorly, since each looks
up both ends of every edge: on `carrier`, going from 4 to 20 bought 13% (78% in an earlier run on the busy machine; with more parts than
cores they also compete for cache). Beyond that the way on is a grid of cells made of slices. The
kernel can already be such a cell, as this experiment shows, but nothing routes to one, and a grid was not measured.

## The rows

The plan was dense 32-bit ids, a hash index of rows, and size classes with free lists. We dropped it on paper: a
16-byte index slot at 85% load is 17 bytes an edge before any neighbour is stored, and the estimate came to 39 of the 38.
It was not built. What was built:

- **Rows lie in key order, with gaps**, in 256 shards. The key is a seeded permutation of the number, so a row's header
  is 7 bytes, and there is one 8-byte index entry for about 128 bytes of rows. No pointers, empty slots or free lists.
- **Entries are the numbers themselves**, as wide as the row's widest: 5 bytes for 11 digits, 7 at most. There is no
  id table to keep or to miss the cache in.
- **Two spare bits an entry replace the deduplicator's set.** Sifting writes the edge into the graph marked as not yet
  applied. A class that is only kept goes in the larger number's row alone, so only one slice has a row for it.
- **A shard grows by 18%**, each on its own ladder of sizes. Hashing fills shards at the same pace, so on one ladder the
  whole slice would be copied within a few epochs.
- **Rows above 64 neighbours** become hash tables behind a Bloom filter of a byte a slot.

`experiments/core/run.sh` as it was at `80fd9a5`, on `carrier` with 40M records (20.4M distinct edges), Halvard's plan and 4 slices a site:

| | |
|---|---|
| Graph memory, all sites, replicas included | **59.8 bytes a distinct edge** (counted at 1.23 sites, kept at 0.86) |
| Busiest slice | 1.00 times its site's mean work |
| One slice on 6 threads, unpinned, each step alone | sifts 83.5M of its site's records/s, applies 14.6M edges/s, loads 58.0M edges/s |

Those slices are only about 30 MB. One slice with all the neighbours, grown with random edges in batches of 200,000:

| Edges | `bytes()`, MB | Growth of RSS, MB | Median batch, ms | Slowest batch, ms |
|--:|--:|--:|--:|--:|
| 75M | 1,200 | 1,254 | 13 | 116 (includes warm-up) |
| 150M | 2,154 | 2,209 | 11 | 41 |
| 225M | 3,102 | 3,157 | 12 | 33 |
| 300M | 4,049 | 4,104 | 13 | 43 |

It then sifted and applied 5.55M new edges/s on 6 threads, with four times the puts that one slice of four has. The
median does not rise with size. On the busy machine all these rates were 4 to 5 times lower. **Not shown:** a slice of 25 GB,
where a shard's copy is 100 MB, and 3M edges/s applied beside 5M records/s sifted.

## What we got wrong

- **The price of a cache miss.** We assumed 100 ns. A small C loop on this machine, then lightly loaded, measured 450 ns
  for a dependent load from 1 GB and 22 ns for an independent one, with huge pages advised. The first version took
  3.3 µs of CPU a record on a synthetic stream. It prefetched five lines of a bucket, but a look-up lands in big
  buckets more often than in small ones; it scattered writes over 256 cold arrays; and it visited every new entry again to
  clear its "this epoch" mark. Prefetching whole buckets, sorting in one array, and marking only rows with several edges in
  the epoch brought that stream to 2.5 µs (99 to 74 CPU seconds for 30M records).
- **Prefetching the next bucket too**, which a put may have to push along, was slower: 40.9 against 36.9 CPU seconds
  for 20M `carrier` records, run side by side (the same change also built filter results as bit masks). It was removed.
- **Visiting edges between long rows by their longer row** did not clearly pay: 151 CPU seconds before and 170 after on 16M
  Kronecker records, but the load average went from 11 to 89 between the runs. It is kept, and was later built on.
  The build with bit masks took 5M `kronecker` records from 41.9 to 39.1 CPU seconds, side by side.
- **Joining every forked task** makes each step of a batch wait for a pool thread that may be busy or descheduled. Now
  the caller waits only for items that were actually taken. This was reasoned, not measured apart.
