# What a record costs at the peak

## The problem

The peak of `young` was 1.24 times that of `3cb1708c`, and the goal is 1.7. At 2M records/s ten nodes were to use 0.55 times the cores, and half the fixed cost. **All three goals are missed.** This page has the budget, what was gained, and why no large item is left.

## Where it goes

This is `af4f4d58` on 32 EPYC cores, from the 8th to the 26th second of `young`, and the 16th to the 32nd of `paced` ([the script](../experiments/record-cost/README.md)). Each column is one run, and its answers were right.

**The peak is bound by processors.** The nodes took 23 of the 32 cores, the driver 4 and the links' emulator 0.5, and 3.3 were idle. Oslo's team was never idle, while the others were for 27% to 41% of their time.
Oslo's leaders computed for 45%, exchanged for 21%, applied for 17%, waited for credits for 10%, and logged for 8%.

| Thousandths of the nodes' time | At the peak, 5.8 µs a record | At 2M/s, 6.1 µs |
|---|--:|--:|
| Applying, at both sites | 119 | 102 |
| Compiler | 73 | 90 |
| Network | 72 | 95 |
| Lanes, BookKeeper | 70 | 86 |
| HTTP, and packing and unpacking batches | 70 | 41 |
| Feeds, dealing, and the logs' files | 68 | 50 |
| Tallies | 67 | 66 |
| Credits | 64 | 62 |
| Sketches, at both sites | 59 | 51 |
| Collector | 57 | 19 |
| Intersecting | 56 | 53 |
| Lookups | 54 | 50 |
| Shipping rows | 33 | 25 |
| Wake-ups, timers | 30 | 55 |
| ZooKeeper | 14 | 42 |
| The rest | 94 | 113 |

Across those rows, in another run at the peak, the kernel had 134, sorting 94, prefetching 65, copying 57, zeroing and slow allocation 48, and checksums 5. A local cluster has no TLS.
Later runs on a busier host had 110 to 130 in code that the optimising compiler had not reached, including what that code asks of the kernel.

**The limit** is [0.45 µs](pass-speed.md), for one copy of the graph and no cluster. No row has over an eighth, and no method over a thirtieth. So 1.7 times, which needs about 3.9 µs, would take a third off every row.

A record also leaves about 2 kB of garbage, in some seventy places. A sort of 300,000 entries takes 52 ns for each where one of 30,000 takes 28, which shows what fresh memory costs.

## What was merged

The single parts ran on a very busy machine with Xeon cores, side by side. Applying was timed in pairs on one core, and its later build also has the faster lists of `be2d766d`. On 32 cores one node of each site had the change and its twin had not, and a second run swapped them, since the host took 1 and 7 cores in those runs. Their answers were not checked.

| Change | Measured | Before | After |
|---|---|--:|--:|
| Entries are sorted by one word each, and then move once | ns an entry, for 2,000, 30,000 and 300,000 | 37, 45, 80 | **25, 28, 52** |
| A delta's slots lie in the order of their keys, and a short row takes its entries one by one | ns to apply an entry, if an epoch touches a quarter of the rows | 197, 200 | **167, 179** |
| | The same, if it touches a thousandth | 177, 181 | 185, 189, **which is worse** |
| | Finding slots on 32 cores, as a share of the same node's tallies; the mean of six pairs | 0.52 | **0.41** |
| A local node that warms up uses its whole heap, with twice the young generation | The collector's samples, in two pairs | 122, 116 | **46, 50** |
| A shadow [makes no trial](sketches.md#when-the-home-is-slow) while its processors are over 70% busy | Not timed. One trial filled a third of the first profile, and trials cost 1% to 2% of a run by our reasoning | | |
| Fewer copies | Not timed by themselves. They were about a fifth of the garbage | | |

The last row has these parts. The change log is decoded in place, into memory that is used again, and its checksums are computed only for those who ask. Its last eight epochs stay in memory, if they take under a 128th of the heap.
Shards are encoded side by side, large payloads are written from their own arrays, and a dealer takes records in blocks.

Slots in order pile up if the keys fill only a stretch of a shard, as those of a sweep do. A delta notices that by the length of its searches, and scatters its slots as before. So under retention they gain nothing.
The heap's change does nothing for a real node, which always had its whole heap.

## What failed

| Guess | What happened |
|---|---|
| "A row that moves should go to the end of the block, so that rows stay in order" | 239 ns against 221, and an eighth more memory. The list of vacant places stays |
| "Rows that grow in small steps never get huge pages" | True, but giving them some gained 2% alone, and 5% within the noise on 32 cores. It is a patch |
| Fetching one line of slots and not two; fetching the next vacant place; fewer sizes of rows | 171, 176 and 166 ns against 173, on one core at once. The last takes 5% more memory |
| Sorting a long list in pieces that fit the cache | 55 ns against 52 for 300,000 entries, and 57 against 69 for twice as many |
| "The optimising compiler wastes its time on lukewarm code" | With five times the thresholds it took 380 samples fewer, and the slower code 320 more |
| "Code that is compiled without traps is not compiled twice" | That saved about 290 samples, and the graph and the tally took about 420 more |
| The parallel collector | 521 and 217 samples, against 248 and 224 |
| Tenuring at once, and later marking | 248 and 138, against 104 and 127 |
| Two threads for the collector; regions of 32 MB | 166 and 149 against 268 and 162; 168 and 189 against 238 and 173. Both are near the noise, and the first lengthens pauses |

The compiler's two rows are single runs of three nodes on four cores, against a third node as a control.

## The whole, against the release

Each build ran its own `bin/suite RUN --depth sample` on 32 cores, in turn, after the machine's memory had been touched once. `a15bb063` has many other changes too. Every run with figures was recounted for a sample, and was right.
The host took over a core during the release's first turn.

| Run | Figure | `3cb1708c` | `a15bb063` | Ratio of the medians | Goal |
|---|---|--:|--:|--:|--:|
| `young` | M records/s | 2.90, 3.16, 3.62 | 4.60, 4.55, **failed** | 1.45 | 1.7 |
| | µs a record | 7.2, 6.6, 6.7 | 5.1, 5.0 | 0.75 | |
| | Oldest T, s | 7.2, 8.7, 6.7 | 8.6, 8.0 | | |
| `paced` | Busy cores | 13.4, 14.0, 13.5 | 10.2, 10.5 | 0.77 | 0.55 |
| | p99, s | 1.21, 1.11, 1.16 | 1.08, 1.10 | 0.94 | 1 |
| | Copies between sites | 1.46, 1.56, 1.54 | 2.07, 2.07 | 1.34 | 3 copies |

Against the release's best run, which had the quietest host, `young` has 1.26 times the rate.

**The newer build's third turn failed, and we do not know why.** `bin/suite` said only that a command had failed, and our wrapper lost its errors. The turn was cut off after six minutes, in which it had used under five cores on average.
That would fit a `cluster up` which waited its five minutes in vain. Sixteen further starts of that build on another such machine all succeeded, in 39 to 50 s. They took the time that was meant for `kronecker`, `hubs` and `settled`, which were not run, and nor was `uneven`.

**A later search found no cause either.** Only on 16 cores or more do local nodes warm up, so the tests hardly meet that path, and it was the first suspect.

| Suspect | What was found |
|---|---|
| An outgoing connection takes a node's port | A cluster's ports lie below the kernel's ephemeral range. |
| Two warm-ups choose the same free port, which by estimate happens in a tenth of the starts of ten nodes | It was forced 14 times with a stranger's socket, and 8 times between two scratch nodes of the same name. Each warm-up ended in time. |
| Two threads initialize classes that need each other | A search of the static calls in our classes and Jackson's found only cycles through nested classes that nothing else uses. |
| The whole heaps of `737296d9` | By the sizing rule they take about a quarter of the machine's memory. This was only read. |
| A warm-up that hangs | The node waited for it without a limit. It now starts a minute after the warm-up should have ended, with a warning. No such hang was seen. |

So that the next failure can be read, `cluster up` now quotes the end of the log of the node that it waited for in vain, and `bin/suite` prints the end of every log after a failed run. [A deadlock at the start](bugs/start-up-deadlock-of-carriers.md), which was caught later, is the likely cause.

## The other workloads

Each cell is one run of `bin/suite RUN --depth sample` on 32 cores and one virtual disk, in turn, and every checked answer was right. The newer build ran under `bin/cost`, whose profiler slows it a little.

| Run | `3cb1708c`, M records/s | `1a3a78be` | Ratio | Goal | Cores that the host took from each |
|---|--:|--:|--:|--:|--:|
| `uneven` | 2.27 | 2.72 | 1.20 | 1.7 | 2.3, 0.6 |
| `hubs` | 1.59 | 2.47 | 1.55 | 1.7 | 0, 0 |
| `warm` | 11.4 | 9.8 | **0.86** | 1.5 | 0.2, 1.7 |

**These peaks are not bound by processors alone.** We read the rate every 3 s. `uneven` took 3.5 to 5.8M/s for its first 110M records, and then about 1M/s, with 18 cores idle or waiting for the disk.
`hubs` ended with 13 idle cores. `warm` took 11 to 17M/s, and then spent 9 s on its last 45M records, probably because its sites do not finish together.

**A leader's cache was too small for its first files.** [That had been mended](settled-speed.md#a-young-graphs-first-rewrites), but only on a node where no replica follows. Beside one, the leaders got 2.2 times their files, and the followers all the rest. Now that shadows stand by, nearly every node has one.
The shares now go by the cache that would hold the files, and the cache is sized before a much larger file comes into use. `UnevenFilesTest` fails without either change.
Three nodes on four busy cores, with a fifth of the usual threshold for a rewrite, read 75 to 257 MB/s during their first rewrites. With the change they read 33 to 111, in two runs, of which scrubs may take 48. Their rates were too noisy to compare.

**`warm` was sketched by its records after all.** Sketches took 66 thousandths of the nodes' time, and the shadow dealt every record for them. Only 5% of its records are new, but a batch drops its own repeats, which seems to have taken that past the limit of one in sixteen. The limit is now one in eight. That costs at most 0.9 bytes a record between sites, and the shadow then reads no lanes.

**A bookie read its files in pieces of 512 bytes,** which took 19 thousandths of `warm` on three small nodes. It now reads 4 kB. We did not go further, since a scrub must not be served from an old buffer. This was not timed.

**We could not show a gain from these three changes on 32 cores.** Their only runs had a crowded host, and the run of their parent commit was cut off after 150 s without figures. Every checked answer was right.

| With the changes, one run each | M records/s | Cores that the host took | What its last third waited for |
|---|--:|--:|---|
| `uneven` | 2.14 | 8.3 | Oslo's team, which was never idle, and waited for credits a fifth of the time. It took 1.2 to 2.1M/s through the first rewrites, with 1 or 2 cores waiting for the disk |
| `warm` | 8.02 | 4.0 | We do not know. Leaders were idle for at least 30% of the time, and ten cores were too |
| `hubs` | 2.08 | 2.7 | The disk, which was mostly over 90% busy, with 8 cores waiting for it |

All ten nodes share one virtual disk, to which they write 250 to 400 MB/s, and from which they read up to 350 MB/s, mostly for scrubs by our reasoning. So these runs measure that disk too. They should be repeated with `TMPDIR=/dev/shm` for both builds.

| Not built | Why |
|---|---|
| The client sends large slices of a batch, in place of copies of 16 kB | Against a stub, a batch of 800 kB then cost its sender 1.1 to 1.4 ms, and not 2.0. That is under half a core at the peak, and an abandoned request would still read an array that its caller may use again |
| Credits are split and summed on several threads | Most of a duty's credits are for one region, so the work would have to be divided by ranges of numbers |

A profile of the driver on `uneven` had the compiler, the collector, the generator and the HTTP client at about a fifth to a quarter each. In the nodes, code that the optimising compiler had not reached took only 50 to 56 thousandths.
Racing began four times in `uneven`, twice in `warm` and three times in `hubs`. What it costs was not measured.

## The fixed cost

Nothing was changed. A new profile of ten nodes at 5,000 records/s is as flat as [the last](hand-offs.md). Without the compiler, lanes and BookKeeper have 19%, the network 19% and ZooKeeper 11%.
The largest single things that could go are the tunnels' acknowledgements, the choice of routes, the opening of a log's file for each write, and the watch for stalls. Each has 1% to 1.5%.

## What stands in the way

These gains are reasoned from the table.

1. **Ten JVMs compile the same code, and are not done when a run of 40 s ends.** The compiler and the code that waits for it are up to a fifth of `young`. A real node pays that once. The warm-up has no ledgers, voters or tunnels, and cannot reach the long tail of lukewarm methods. After it a node compiled about 950 more, and none of them was a hundredth of that code.
2. **The shadow applies, traces and logs every change,** which is about an eighth. It could only store, but a death would then wait for a waking.
3. **The busiest team's serial steps** leave a tenth of the machine idle. Splitting and summing credits take one thread, and so does dealing to the strands. The next epoch could begin while the credits are summed.
4. **Both sites sort all records for a sketch.** If the home named the new ones in the order of the shares, the shadow would sort half as many, and the home none. That is 1% to 2%.
5. **The driver takes a tenth of the machine,** partly to send refused batches again. It does so for every build, so it hardly changes a ratio.
