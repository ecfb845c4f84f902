# Packing edges

A record is 16 bytes as it arrives. The WAN budget is 14 bytes a record for about 1.25 copies, credits and control traffic,
which leaves about six bytes for a copy. The same bytes fill the lanes and the first-seen logs.

The order and direction of a batch's records mean nothing, so it can be sorted. With 20,000 edges among a billion numbers,
a gap between sorted smaller ends needs about 17 bits, and the larger end about 29. The difficulty is the 5% of records
with a number anywhere up to 10^15.

## Options

One batch of 20,000 `carrier` records from the 900M-subscriber stream, measured by a throwaway driver.
The varint and plain packing rows are computed sizes; those formats were not built.

| Format | Bytes a record |
|---|--:|
| As it arrives | 16 |
| Deflate, level 1 (276 ns a record) | 10.12 |
| Sorted by class; gaps and offsets bit-packed in blocks of 128, each at its widest value | 7.81 |
| Sorted by class; gaps and differences as varints | 7.59 |
| **Bit-packed, with the few wide values as exceptions** | **6.27** |
| That, then Deflate | 6.28 |

Plain bit packing loses even to varints, because nearly every block has a far number that widens all the others.

| Records in the batch | 1 | 10 | 100 | 1,000 | 20,000 | 200,000 |
|---|--:|--:|--:|--:|--:|--:|
| Bytes a record | 21.0 | 11.4 | 8.5 | 7.0 | 6.3 | 5.8 |

So WAN figures taken at a low rate overstate the bytes. `EdgeCodecTest` holds the size to a bound, and the format to fixed bytes.

## Speed

Per edge, best of several rounds of a throwaway driver, over two runs on each machine. The quiet one had 8 AMD EPYC cores and ran
nothing else; the busy one was an Intel Xeon shared with heavy builds.

| | Aim | Quiet | Busy |
|---|--:|--:|--:|
| Encode | 60 ns | 34 ns | 62 to 81 ns |
| Decode, every edge validated | 8 ns | 4.1 ns | 9.6 to 11.7 ns |
| `Homes.of` (comparing text took 17.6 ns when busy) | a few | 4.5 to 4.6 ns | 3.7 to 5.7 ns |

The aims are met on the quiet machine, and narrowly missed on the busy one. At 2M records/s even the slowest encoding figure is a
sixth of one core, so we stopped there.

The sort is a radix sort from the top whose buckets span only the range present. A sort from the bottom would need a pass for
each digit of two 50-bit numbers, which the few far numbers force on all the rest; it was not measured.

## Hostile input

A column of equal values needs no bits, so a few bytes could have claimed millions of edges, and callers allocate by `count`.
The larger ends therefore take at least 8 bits each. A payload cannot claim more edges than it has bytes, and real batches never
get near that floor. The decoder also rejects edges that are out of range or out of order. It has no checksum: the logs that carry it do.
