# How a site's graph is split and stored

Every figure here comes from a 32-core virtual machine that was **shared with heavy builds and tests**, at load averages
of 50 to 180 unless stated. Each is one run. Bytes are exact; rates are floors, and CPU seconds are steadier than they are.

## The problem

Ten billion edges must fit in 96 bytes each over the whole cluster. Tallies and JVMs take about 20, and twins halve the
rest: 38 bytes. An edge is counted at about 1.3 sites, in both directions, and only kept at 0.8 more. Each slice also
has a row for nearly every local subscriber and for many foreign ones, which we put at 0.9 rows an edge. So a row's
overhead matters as much as an entry's.

## Slices or colour cells

A slice keeps, for every subscriber, the neighbours that hash to it, and sees every new edge. A cell belongs to a triple
of colours, and sees only edges within it. Both were run on the same kernel, one thread a part; a site's rate is its
records over the CPU time of its slowest part. `experiments/colour-cells/run.sh`:

| Stream | Parts | Site rate, M records/s: slices / cells | CPU s: slices / cells | Bytes an edge: slices / cells | Parts sent an edge |
|---|--:|--:|--:|--:|--:|
| `carrier`, 10M | 4 | 1.72 / 1.34 | 22 / 18 | 16.7 / 32.0 | 4 / 2 |
| | 10 | 2.77 / 2.01 | 32 / 24 | 20.9 / 48.5 | 10 / 3 |
| | 20 | 3.06 / 3.19 | 56 / 31 | 27.0 / 66.1 | 20 / 4 |
| `kronecker`, 2M | 4 | 0.64 / 0.30 | 12 / 16 | 17.8 / 34.9 | 4 / 2 |
| | 10 | 0.95 / 0.44 | 19 / 19 | 18.3 / 54.0 | 10 / 3 |
| | 20 | 1.07 / 0.93 | 31 / 21 | 19.7 / 71.0 | 20 / 4 |

**Slices stay.** At 4 parts cells need twice the memory, which alone breaks the budget. Cells do less work in all, but
unevenly: at 10 parts the three-colour cell has 22% of the memory. Slices stop scaling at about 10 parts, since each looks
up both ends of every edge: doubling to 20 bought 10%. Beyond that the way on is a grid of cells made of slices. The
kernel can already be such a cell, as this experiment shows, but nothing routes to one, and a grid was not measured.

## The rows

The plan was dense 32-bit ids, a hash index of rows, and size classes with free lists. We dropped it on paper: a
16-byte index slot at 85% load is 17 bytes an edge before any neighbour is stored, and the estimate came to 39 of the 38.
It was not built. What was built:

- **Rows lie in key order, with gaps**, in 256 shards. The key is a seeded permutation of the number, so a row's header
  is 7 bytes, and there is one 8-byte index entry for about 128 bytes of rows. No pointers, empty slots or free lists.
- **Entries are the numbers themselves**, as wide as the row's widest: 5 bytes for 11 digits, 7 at most. There is no
  id table to keep or to miss the cache in.
- **Two spare bits an entry replace the sieve's set.** Sifting writes the edge into the graph marked as not yet
  applied. A class that is only kept goes in the larger number's row alone, so only one slice has a row for it.
- **A shard grows by 18%**, each on its own ladder of sizes. Hashing fills shards at the same pace, so on one ladder the
  whole slice would be copied within a few epochs.
- **Rows above 64 neighbours** become hash tables behind a Bloom filter of a byte a slot.

`experiments/core/run.sh`, on `carrier` with 40M records (20.4M distinct edges), Halvard's plan and 4 slices a site:

| | |
|---|---|
| Graph memory, all sites, twins included | **59.8 bytes a distinct edge** (counted at 1.23 sites, kept at 0.86) |
| Busiest slice | 1.00 times its site's mean work |
| One slice on 6 threads, unpinned, each step alone | sifts 16.5M of its site's records/s, applies 2.9M edges/s, loads 11.3M edges/s |

Those slices are only about 30 MB. One slice with all the neighbours, grown with random edges in batches of 200,000:

| Edges | `bytes()`, MB | Growth of RSS, MB | Median batch, ms | Slowest batch, ms |
|--:|--:|--:|--:|--:|
| 75M | 1,200 | 1,250 | 59 | 624 (includes warm-up) |
| 150M | 2,154 | 2,204 | 55 | 158 |
| 225M | 3,102 | 3,152 | 54 | 291 |
| 300M | 4,049 | 4,099 | 54 | 321 |

It then sifted and applied 1.35M new edges/s on 6 threads, with four times the puts that one slice of four has. The
median does not rise with size. We cannot tell how much of the slowest batches is the busy machine. **Not shown:** a slice of 25 GB,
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
  Kronecker records, but the load average went from 11 to 89 between the runs. It is kept, and needs a quiet machine to judge.
  The build with bit masks took 5M `kronecker` records from 41.9 to 39.1 CPU seconds, side by side.
- **Joining every forked task** makes each step of a batch wait for a pool thread that may be busy or descheduled. Now
  the caller waits only for items that were actually taken. This was reasoned, not measured apart.
