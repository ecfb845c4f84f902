# The rate once the graph has left memory

## The problem

On ten billion `aged` edges the cluster took 0.8M records/s at 2.4 reads a record, and `carrier` fell to 0.95M/s in a small budget. The target for both is 2M/s, with a p99 of 3 s.
It is [nearer now, and still missed](past-runs.md#beyond-memory). Every figure here is one run on twenty machines of four cores, whose speeds differ up to twofold, so **differences under a quarter may be noise**.

The first thing that we measured was the disks. Most of them gave about 100,000 random reads of 4 KB a second, and 21,000 of 128 KB. So a request costs as much as seven more pages do.

## What was built

| Change | Why |
|---|---|
| Pages that are at most four apart are read as one request (`jvm.Spans`) | An epoch of `carrier` needs most of a file's pages. Its requests now have 12 pages on average |
| A shadow site *stands by* while a home leader is disk-bound (`Election`, `DiskLoad`) | It halves the reads, and doubles the cache of the leaders that remain |
| Half pages (`HalfPages`) | A record is looked up at its smaller end, so half of each page is of no use to it |
| A cache changes size where it lies, and borrows the deltas' unused reserve | Half of the graph's memory had been set aside for deltas, however small they were |
| The deltas' share follows the time that rewrites take | `carrier` needs room for deltas, and `aged` for pages |
| The plan counts a region's own edges in its own duty | The reference plan had given Oregon's duty nothing, and Singapore's 44% of the records. With shadows standing by, Oregon was idle, and `aged` stayed at 0.94M/s. All sites together now hold 7% more |

## Both sides of two trade-offs

`aged` with a budget of 2,785 MB, offered 3.5M/s, from the 20th second to the 60th. Reads are requests to the disks, and pages include gaps and the scrub. Both are for each record. [The switches](../experiments/beyond-memory/README.md) are kept.

| Shadow site | Cache | M records/s | Reads | Pages | Bytes a record between sites |
|---|---|--:|--:|--:|--:|
| Computes | Half pages | 0.97 | 1.25 | 2.7 | 19.9 |
| Copies | Whole pages | 1.97 | 0.50 | 1.2 | 16.1 |
| Copies | Single edges, and whole pages | 1.64 | 0.50 | 1.2 | 16.2 |
| | The same, from the 90th second to the 130th | 1.84 | 0.50 | 1.2 | |
| **Copies** | **Half pages** | **2.2** | **0.29** | **0.5** | 16.5 |

We stopped the drivers of these runs, so `tercet verify` calls their histories unfinished. It found none of their 108,186 counts wrong.

**Copying wins wherever the disks are the limit.** That holds even for `carrier`, where half of the records are new. In 500 MB it was refused from 0.12 billion edges on when both sites computed, and from 0.23 billion when shadows copied, although that doubled the traffic between sites.
In memory, [copying lost](larger-epochs.md#what-lost). So the rule looks only at reads: a leader is disk-bound once it has lacked cache, and read 2,000 pages a second, for three seconds.
It stays so for a minute, and longer each time, because the memory that it gains may end its reads.

Standing by has a price. The duty is computed only once, so no second site checks it. If the home site gossips but does not advance, the shadow waits 5 s before it computes, and it starts with a cold cache.
`StandbyTest` has that case, and the loss of a home. We did not time either on real machines.

**Single edges lost.** Shares go as 1/rank, so a tenth of the edges take about 60% of the repeats. But a cache learns one edge from each read, and a subscriber of `aged` calls once in 50 s.
By arithmetic it would answer a quarter of the repeats after five minutes, and need about an hour to match half pages. It takes 8 bytes an edge, and they take 3.4. A half page learns 600 edges from one read, and has their ages too.
It is a copy of part of an immutable file, so erasures, rewinds and changes of rules need do nothing about it. Single edges may still win on traffic that is more skewed, and we ran them for only two minutes.

Half pages are kept only where the files do not fit and lookups far outnumber new edges, since a new edge needs two whole rows.

**In memory, the changes cost about 5% more processor time.** `carrier` kept 30.6 cores busy at 2M/s where it had kept 28.9, and 40.5 at 4M/s against 38.7. The p99 was about 2 s in all four runs, which were short and not recounted.
We suspect the new plan, but did not run it alone, or compare the peaks.

## Where the limit is now

- **`aged`: rewrites on the slowest machine.** Before they began, Oslo's leaders were idle for a sixth of the time at 2M/s. An entry takes about 60 bytes in a delta here, since most rows have only one, so the deltas fill their share in under three minutes.
  Each rewrite then turns over 120 MB to free 5. On Oslo's slowest machine the processors were 83% busy and the disk 72%, and its team mates waited for it.
- **`carrier`: sweeps and rewrites.** At 0.39 billion edges the cluster read 2.9M pages a second, which is two for each record, and wrote 1.3 GB a second. Tallies took half of the budget and spilled, deltas a third, and the cache 33 MB.
  Both costs grow with the files. Smaller deltas and tallies, or passes over several epochs, are what could help.

## Wrong guesses

- We expected a smaller share for the deltas to pay on `aged`, since it gives the cache 350 MB more. But a rewrite cost the slow machines more than we had reckoned. We did not run the larger share for long enough to compare them.
- Giving the tallies 70% of 500 MB, so that they spill less, left the cache 6 MB, and the rate fell to 1M/s at 0.23 billion edges. Deltas now always leave room to read ahead, and the tallies keep their half.
- With a margin of 3% in place of 10%, a node of 1 MB passed its budget by a tenth in `MemoryTest`. Small nodes now keep the old shares.
- Our first run dated its preloaded files 1970, [as an earlier one had](large-sites.md#one-hundred-billion-edges), and rewrote them all. `Preload` now takes the date.

Not built: a filter that proves an edge new, which would spare no read, since a new edge needs its rows anyway; and reading the next epoch's pages during this one's barriers.
