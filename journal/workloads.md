# Workloads, and knowing that a run was right

A run of 20 billion records is 320 GB. It must come from several machines at once and be checked afterwards, so it cannot be stored.

## A record is a function of its place

A site's n-th record depends only on the spec and n. We first meant the batch to be the unit, but a batch's size follows the rate,
and a preload must be continued at another rate. A history therefore stores a range and a stamp for each batch, and the checker
generates the records again.

`carrier` cannot remember which edges it has sent. Drawing pairs at random within circles would need no memory, but its share of
new edges would fall as the circles fill, so a loaded graph would get the easiest traffic. Instead each site walks a random permutation
of all its people's edges, and a repeat draws an earlier place. The share stays at half throughout, and beyond the end, where people form new circles.

Measured at seed 1, by the recount that `tercet load --workload W --records N --out DIR` prints:

| Workload | Records | Repeats | Across homes | Outside | At neither home | Mean degree | Largest | Triangles an edge |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `carrier` | 100,000 | 49.5% | 15.2% | 5.1% | 3.0% | 23.6 | 584 | 1.12 |
| `carrier` | 16.8M | 49.0% | 15.0% | 5.0% | 3.0% | 22.2 | 12,303 | 1.08 |
| `kronecker` | 100,000 | 19.3% | 79.9% | 0 | 64.1% | 26.0 | 1,931 | 8.9 |
| `kronecker` | 3M | 7.6% | 80.0% | 0 | 64.0% | 34.3 | 20,127 | 15.1 |
| `kronecker` | 16.8M | 6.4% | 80.0% | 0 | 64.0% | 48.6 | 64,686 | 27.0 |
| `hubs` | 16.8M | 35.9% | 25.4% | 4.2% | 2.5% | 27.9 | 279,629 | 2.20 |
| `hubs` (recounted without writing) | 600M | 42.4% | | | | 25.1 | 5,000,009 | 1.51 |

A small `kronecker` graph is too crowded to be 90% new; it needs about 3M records. Hubs reach their full size at 300M records.
One core generates a record in 75 to 91 ns for `carrier`, and 61 ns for `kronecker`.

Three workloads came later, and `WorkloadsTest` holds each to its description. `storm` is `hubs` with nine new edges in ten, of which over a third bring a hub a contact. `one-region` is such a young `carrier` with every number
under the first site's prefix. `steady` is for a retention of 60 s: it repeats a working set of the newest edges by rank, and one record in twenty replaces the oldest of them.

## The recount

`tercet verify` shares neither code nor method with the kernel. It builds the finished graph with each edge's first stamp, keeps each edge
at its lower-ranked end, lists every triangle once and dates it by its last edge. One listing answers every watermark that was seen.

A sample is the same recount on fewer records: those that touch a watched subscriber, or join two contacts of one. It cannot judge the global
count, and says how many answers it skipped. `--everyone` (subscribers' counts add up to three times the graph's) and the `lattice` workload
(a closed form) cover that. `sorted` is the same graph in the order of its callers, which a cluster takes much faster once it is larger than memory.

On 600M records of `hubs`, with 3,000 watermarks and 8 threads on a busy machine, the full recount took 270 s (2,020 s of CPU) and held 5.7 GB.
The sample, with all ten hubs in it, kept 200M records and took 134 s. The two agreed on all 174,000 watched counts. No sample of billions has been run yet.

`LoadTest` plants bugs in a toy cluster: a lost batch, refused batches that are saved, and a global count that is one too high.
`HistoryTest` does the same for a watermark that goes backward, wrong stamps and wrong surges. Against real nodes, leaving the preload's history
out of a three-driver run made all 1,809 counts wrong, as it should; with it, none.

## Limits

- A run that loads its whole population within one window makes ordinary circles look like rings. In the first such run (600,000 records in 20 s)
  recall was 6 of 6, and precision 6 of 159. Precision means something only when `--records` makes the population far larger than the run.
- The driver's "copies" are WAN bytes over the bytes of one packed copy. Credits and control traffic are in them, so they are an upper bound.
- An answer that may or may not include a batch left in doubt is not judged. The run fails for the batch instead.
