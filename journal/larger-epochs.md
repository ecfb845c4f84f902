# Fewer, larger epochs

## The problem

The storage on disk had 0.55 times the peak rate of the version before it, and no thread was full. An epoch with records has a fixed price: three or four rounds in which every part of a duty writes to every other,
and a message on each feed to each follower and tally. At ten epochs a second, the threads that pass turns and messages took a third of all processor time at 2M records/s, and ten idle nodes kept about three cores busy.

Unless a row says otherwise, figures are of `carrier` on [twenty machines of four cores](../experiments/machines/README.md), and each is one run. The hosts were shared. Within one run, one machine needed up to four times as long as
its neighbour for the same share of an epoch, and the slow machine changed from run to run. **Differences under a quarter may be noise.**

## What was built

| Change | Why | Measured at 2M/s |
|---|---|---|
| None (`7b2bb8de`) | | 27.6 busy cores; p99 of 1.70 s |
| Epochs of 250 ms | The fixed price is paid 4 times a second, not 10 | 23.6 cores; p99 of 1.90 s |
| Gossip as soon as the tallies have finished an epoch; a heap that keeps its size, in larger regions | T waited for two timers, and an epoch's arrays each set off a collection | 19.9 cores, with one hiccup of 3.3 s; 20.8 cores and a p99 of 1.75 s on other machines |

The first three of those runs had an MTU of 1500 inside the sites too. Two more changes apply under load:

- **Coarse stamps** (`ingest.Coarseness`). While T is over 2.5 s old, a lane keeps one epoch open for a whole step of 500 ms, and leaves the other empty. From 16 parts on it always did, until [a team's busy share](steady-twins.md#the-length-of-an-epoch) replaced that. This changes only the input, so the proof stands as it is.
  A stamp may be 250 ms early, or 400 ms with epochs of 100 ms. With the clock's error of 1.5 s, the promised 2 s leaves no room for a longer step.
- **A delta grows by remapping its pages**, and is copied only when a third of it is vacant. Applying an entry fell from 200 to 290 ns to 145 to 200 ns in a loop over random rows. On `carrier` the gain is smaller, since all rows grow together, and so vacate their places together.
  At first small deltas kept their vacant places too, although a small block is copied anyway. `RewriteTest` caught the cost: a tight budget left less for the cache, and a rewind took 5,420 reads in place of 1,980. They are now compacted.

With the first of these, the cluster took 5M/s for 50 s with no refusal, and a p99 of 4.3 s. A second run fell behind after 30 s.

## What longer epochs cost

- An erasure drops the records that share its stamp. So its own stamp is never coarse, and its reply waits for one step, which keeps "acknowledged before" and "sent after" meaning what a caller expects.
- More records are on their way at any moment. When counting suddenly became twelve times slower, T reached 16 s in `AdmissionTest`. A lane's measured speed now fades sooner while T stands still.
- Slower rounds of gossip made readers hear later of a lane's new leader, so that is news which starts a round too.

## What lost

| Option | Result | Kept in |
|---|---|---|
| The slower site copies the other's changes, and stays at that | Offered 7M/s, it took about 4M/s, and 28 bytes a record crossed the links. Nodes became unreachable behind those copies | [copying-shadow](../experiments/copying-shadow/README.md) |
| A site copies once it is 3 s behind, as before | 3.0M/s and 4.1M/s, with 350 and 271 starts of leaders, and 121 and 74 rewinds | |
| **It goes on computing until it is 10 s behind** | 3.7M/s and 2.7M/s, with 151 and 156 starts, and 12 and 5 rewinds. About 125 starts belong to the founding. In each of these two rows, the first run had paced lanes. We chose 7.5 s | |
| An overloaded lane is paced | No gain that could be told from noise | [pacing](../experiments/pacing/README.md) |
| A backlog of 6 s in place of 3.5 s | 3.8M/s against 3.0, but T reached 9.1 s. A failure on top of that would break the promise | |
| The parallel collector | 22.2 cores against 20.8 | |

We had expected the copying site to win, because the other sites were idle for half of the time. But changes are three times the size of the records, and they share their connections with the lanes.

[Several threads in a part](strands.md) came later. [Passes over many tagged epochs](../experiments/tagged-passes/README.md) had lost to coarse stamps in an earlier trial.

## Beyond memory

The page cache now goes to the replicas that compute, and a batch of rows that misses reads up to 512 pages ahead. With `--memory-mb 250`, `carrier` took about 0.75M/s from its 100 millionth record on before, and 0.95M/s from its 110 millionth after.
That is inside the noise, and far from 2M/s. By arithmetic, an epoch looks up more rows than a part's files have pages, so it reads most of them, twice. The busiest leaders spent two thirds of their time computing or reading, and a sixth waiting for rewrites.
Only fewer sweeps would help much: epochs of several seconds, which stamps cannot give, but passes over several tagged epochs could. [Later](beyond-memory.md), making each sweep cheaper helped more than we had expected.

## Where the limit is now

At 5M/s, seven tenths of the processor time is work on records, and it is spread thinly: 24% in the pass, 20% in three tallies, 12% in three deltas, and 5% in summing credits. A team goes at the pace of its slowest machine.
An overloaded cluster takes only 3 to 4M/s, less than it can take steadily, and we have not found the whole reason. Refusals cost 5% of the time, and tallies that turn to the other site double the traffic between sites.
On one machine the peak is now [0.76 times](past-runs.md#with-epochs-of-250-ms) that of the version in memory. Late in such a run, credits take 16% of the time, and 4% is the emptying of their table, which [the bound on the heap](bounded-heap.md) added.

When a node returned at 2M/s, it kept three of its four cores busy for a minute, and fetched changes from other sites. Round trips from its site doubled, and T waited for the tallies at the node's neighbours.
We suspect that catching up crowds out the live credits on the links, but have not tested that. The producers' backlog then kept the cluster overloaded.

`tercet status --all` shows where each node's busiest leader spends its time.
