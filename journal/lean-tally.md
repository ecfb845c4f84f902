# A tally that touches a subscriber once

## The problem

The tallies took 0.7 µs of a record's 7 to 11, and 212 GB of memory at the real size. A row of credits was found, sorted by id and packed, and only after its entry was written was it unpacked and added.
So its record came from memory twice, an epoch took three hand-offs between threads, and T waited for the tally's disk, which syncs whenever the log begins a file.

**The limit** is one cache miss for the index and one for the record, and the decoding. [That is about 55 ns](tally-speed.md#the-roofline) on the EPYC cores where the old design took 130.

## The options

`RowBenchmark DIR 2 3000000 80000 60` ran on Xeon cores of a busy machine, which are about half as fast as those. The probe ran in the same process as each of the others, and took 60 to 64 ns every time, so the rows compare.

| Design | ns a row | Bytes a subscriber | Log, bytes a row | |
|---|--:|--:|--:|---|
| Before | 200 | 39 | 6.5 | |
| Add while preparing, in records of 16 bytes | 160, 160 | 23 | 6.5 | |
| **And one loop for a shard's rows, with narrow columns packed four at a time** | **139, 139** | **23** | 6.5 | Chosen. The entries are the same bytes as before |
| The credits as they came are the log, and a record lies in its hash slot ([the probe](../experiments/credits-as-log/README.md)) | 62 | 35 | 9.7 | It has no leavers, spilling, shards or reads of the past |

**We had planned to build the last row, and did not.** This is what it would have to take back, as we reason it:

- Exports, changes and rankings go from an id to its record, and slots move when the table grows. So it needs a second table, and with it the second miss, or a third more memory than before.
- Credits are gap-coded by number. One step into the past would decode a whole epoch, where it now reads a sixteenth and searches that.
- Windows would get their ids in no order, and take a miss for each row as it enters and leaves.
- Both kinds of entry would have to be read, repaired and replayed for as long as format 10 is live.

That leaves perhaps 40 ns of the 77, at two replicas. On `settled` all of preparing now takes 0.17 µs of 9.6, so the rest of the gain is under 1%. What was built needs no new format, and helps before an upgrade is finalized.

## What changed

- **One pass.** A shard's rows are found, sorted and added while their records are in the processor's cache. The block is packed from what was added.
- **The log is written behind.** The table used to change only after the write, so that a full disk left nothing half done. Now a new entry is readable from memory at once, and is written with the next sync, or when 4 MB wait.
  A crash loses up to a second more than before, which is what a power loss always did: the graphs keep the credits until the tallies have synced at two sites. A full disk stops the tally 4 MB later than before.
- **Records of 16 bytes.** A number, 14 bits of contacts, 22 of triangles and the epoch of the last change fill two words. The few who outgrow them point into a list on the heap.
- **One thread,** unless an epoch has megabytes. Eight threads used to be woken for 2 ms of work.

## In a cluster

`TMPDIR=/dev/shm bin/cost settled --rate 2M --seconds 55 --after 30 --span 18 --depth sample --subscribers 1M --without-fixed` ran ten nodes on 32 EPYC cores, in turn. Every run passed its recount.
The later build also has the Rice code below, in its first form, and the [gateways at the tallies](two-ways-for-credits.md).

| µs a record | `796b6cab` | `4079d7f6` |
|---|--:|--:|
| Tally: preparing, which now includes the adding | 0.15, 0.21, 0.18 | 0.19, 0.17, 0.17 |
| Tally: committing, which is now only the twins' | 0.12, 0.17, 0.16 | 0.05, 0.06, 0.06 |
| Tally: the rest | 0.10, 0.09, 0.08 | 0.07, 0.07, 0.06 |
| Credits | 0.23, 0.26, 0.22 | **0.29, 0.31, 0.30** |
| The whole run | 12.2, 10.1, 10.1 | 9.6, 9.8, 9.6 |
| Thousands of switches between threads a second | 53, 52, 53 | 49, 49, 49 |
| Credits between sites, bytes a record | 3.07, 3.83, 3.73 | 3.06, 3.07, 3.07 |

The first run of the older build lost 3.9 cores to its host and fell behind, so it is no fair sample. In the others the tallies went from 0.45 to 0.30 µs, and the credits took back half of that.
The whole run gained 0.4 µs, of which these stages explain only 0.1. Fewer wake-ups may explain some more. `carrier`, `kronecker`, the peak and spilled tables were not timed.

## Why the second tally still adds

A twin that only stored would save the row "committing": 0.06 µs, or 0.6% of a record. It would save memory only where the graph does not race, which is at small sites with large machines.
After a death it would have to load a snapshot and replay, while T and the answers wait, and it could not vote in a dispute. So it was not built.

## Credits in fewer bytes

A row took a byte for its amounts and whole bytes for the gap from the number before. From format 11 on, the sums that cross between sites are `RiceRows`: a Rice code whose parameter follows the gaps, and Elias's gamma code for the amounts.
Shares within a site stay as they were.

It took `settled` from 3.8 to 3.07 bytes a record. **We had reasoned on 30%, and got 19%,** probably because that run's gaps fit two bytes well. `CreditCodecTest` holds the code to within an eighth of the entropy of such rows.
Nearly all that is left says which number a row is about. Only a dictionary of the subscribers could shrink that, and a graph has none of a tally's.

The first form read and wrote each field by itself, and cost 0.06 µs a record. Taking a row as one word then saved 10 ns of 98 in summing and 14 of 230 in the tally, in one pair of runs side by side on a very busy machine. That was not timed in a cluster.

## What failed

- **"The second touch is most of the cost."** It was a fifth. The rest is spread over decoding, hashing, probing, sorting and packing, and no step has over a sixth.
- **Crediting one row at a time** took 16 ns for a record that was in the cache. A node's compiler is told to inline little, so each row paid for calls and read the table of pages again.

## What stands in the way now

A third of a row's time is the two misses, which do not overlap with the computing, and the sort by id takes a tenth. Splitting, summing and coding the credits now costs as much as both tallies, and is the next thing to measure.
