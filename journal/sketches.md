# A shadow that traces its changes from sketches

## The problem

On a young graph both of a duty's sites looked up every record and intersected every new edge. That is a third of a cluster's time on `carrier`, and [over half on `kronecker`](cost-yardstick.md#processor-time).
The shadow could [copy the home's changes](copying-shadow.md) instead, but that takes 30 bytes a record between sites, where broadcasting takes 25. On `settled` it did copy them, for 5.7 of its 18.8 bytes.

The limit is this. The shadow must still apply every change, since it has to take over at once. What it cannot know without a lookup is one bit for each record, the old ages, which edges depart, and the credits.

## The design

A *sketch* (`graph.Sketch`) is one part's changes of an epoch, without what the shadow knows anyway. A `graph.Tracing` turns it into the same bytes again, and reads no row.

| In the change log | In the sketch |
|---|---|
| An entry that arrives or is renewed, at its edge's smaller end | Its place among the part's sorted records, in a Rice code. That is at most about a bit for each record |
| The edge's other entry | Nothing. The shadow's part that has the first sends it to the right team mate |
| An entry that departs, or whose smaller end is a hub | It is written out, but only once for each edge |
| Ages and dates | They are packed by their range, and only for the first entry |

- **It is a codec, and not a second way to compute.** The home makes a sketch from its change log when somebody reads it (`closing.Sketcher`), so no count waits for that. Any entry can be written out, so it needs no case for hubs, passes, erasures or transfers. A fingerprint covers every entry, age and date.
- **Each sketch chooses for itself.** It names entries by records only if one record in [eight](record-cost.md#the-other-workloads) is a change, and uses letters only if they would have 64 entries on average. So on `warm` the shadow reads no lanes, and a team of many parts sends no small letters.
- **The shadow's parts agree on nothing** (`closing.Tracer`). Each begins at the slowest one's epoch, and traces what it has already logged only for the sake of its letters. None rewinds.
- **There is one fallback.** If records or letters do not come within 3 s, the fingerprint is wrong, or an epoch would take over a sixth of the heap, the part copies whole changes for a second and tries again.
- **Nothing is stored.** Both feeds are gated on format 11, and until then a shadow copies as before.

`closing.CopyCost` no longer asks how many records are new. It asks that credits and sketches take at most 12 bytes a record, and that the link would stay under 70% *with them*. A large load is judged after one second, and not five.

| Other option (reasoned) | Why not |
|---|---|
| Bits only, with the second entries written out | About 3.5 copies on `carrier`, where 3 are allowed |
| The dealer gives each record to both ends' parts | It doubles the dealing at both sites, mostly for repeats |
| The shadow's leaders vote in each epoch whether to compute | A switch would need no new team. But a vote does not follow from the lanes, and rewinds and racing twins rely on that |
| The shadow sweeps for itself, and so knows the departures | It would read its files through a follower's small cache, to save under a byte a record |

### Samples

The shadow still computes one epoch a minute. It used to stop copying for that, so its tallies waited. Now only its change log waits, and the credits are copied all the while.
The credit log takes each epoch from whichever comes first, and compares the second by its sums. So a slow sample's credits are checked too, which they were not. Our first version of that [began false disputes](bugs/damage-began-a-false-dispute.md).

### When the home is slow

**Our first version let one slow site throttle the whole cluster.** The shadow waited until the duty had lost 5 s. But admission slows ingest down at about 3.5 s, so that hardly happened. While both sites computed, the faster had simply taken over.

Now a shadow with time, processors and cache to spare makes a *trial* (`closing.Relief`). It computes for 6 s if the home has been busy for four fifths of the time, and its own duty for less than half as much. If it [outruns](late-sites.md) the home, it goes on. If not, the next trial waits for 30 s, and then up to 4 minutes.
It keeps copying credits meanwhile, so a failed trial costs T nothing. Only the first part decides, and the others follow it.

These are single runs in the simulation, with three sites of three nodes and 6,000 records/s, half of them new. The limits for standing by were lifted or closed. Racing twins were added between the second column and the third, and took the first from 3.5 to 2.5 s in its first row.

| p99 in s, and refusals | Both sites compute | Standing by, first version | With trials |
|---|--:|--:|--:|
| A site becomes 6 times as slow | 2.5; none | 17.0; 2,265 | 3.2; none |
| 12 times | 3.0; none | Not all was saved a minute later | 4.1; none |
| One node becomes 15 times as slow | 3.1; none | 6.5; 30 | 2.7; none |
| One node is paused for good | 3.4; none | | 3.6; none |

So **a site that suddenly becomes slow costs up to a second more than it did.** `ReliefTest` holds the first row's lack of refusals.

## Measured

### Delay and deaths, in the simulation

Five sites of two nodes had the reference links, and questions came every 100 ms, which is the figures' grain. Each is one run at `4f25cfa1`.

| p99, s | Both sites compute | Standing by |
|---|--:|--:|
| Calm for a minute, with a sample | 1.06 | 1.09 |
| A node is killed, at three sites | 3.19, 2.79, 4.00 | 3.29, 2.80, 4.09 |
| A node loses power, at five sites | 3.56, 3.17, 2.89, 3.49, 4.09 | 3.49, 3.19, 3.37, 3.47, 4.19 |

A death costs about the same, and at worst half a second more. A lane's failover probably hid the shadow's start in most of these. That has since become faster, and the comparison was not repeated.

### On 32 cores

The command is `bin/suite RUN --depth sample --seconds 30 --cluster-options '--jvm-warm-up 10'`. Every checked answer was right. **Each is a single pair of runs, and not three.** The first version of sketches took turns with its parent, `172bdee0`.

| | `young` before | After | `kronecker` before | After |
|---|--:|--:|--:|--:|
| M records/s | 3.17 | **4.18** | 0.68 | **0.94** |
| µs a record | 7.3 | 5.6 | 36.5 | 25.2 |
| Copies between sites | 1.80 | 4.19 | 5.01 | 7.39 |

The host took 1.0 and 0.6 cores during `young`, which flatters that gain a little.

**Those copies showed that tracing kept failing at the peak:** 41 times on `young`, and 14 on `kronecker`. We mended three likely causes together. A change log's feed called an epoch of over 4 MB gone, as it had always done. The limit on a sketch's size ignored the heap. And feeds were closed during the empty epochs that refusals leave.

The next runs are of `423b652f`, which has those fixes, [smaller credits](lean-tally.md) and much else. They had no partner, and a busy host, so their rates say little.

| | `young` | `uneven`, for 25 s | `paced`, with its own settings |
|---|--:|--:|--:|
| Cores that the host took | 4.2 | 2.6 | 0.4 |
| M records/s | 3.24 | 3.34 | 2.00 |
| Copies between sites | 2.30 | 1.84 | 2.07 |
| Failures to trace; trials | 0; 4 | 0; 8 | 0; 0 |
| Busy cores | 21.1 | 20.8 | 12.3 |
| Median and p99, s | | | 0.96 and **1.28** |

On `paced` the sketches take 0.3 bytes a record, and the credits 2.6 to 5, more as the graph grows.

`settled` at 2M records/s sent 13.1 to 13.3 bytes a record at `7816f4d3`, in three runs. That is 2.37, 2.43 and 2.41 copies, where `3cb1708c` has 3.5 and the goal is 2.5. The smaller credits and the new sweep share that gain, and the bytes were not divided by kind.

**On `paced` the goal of a p99 of 1.1 s is missed.** The first version had 1.38 s, on colder JVMs. The shadow's tallies now wait for credits that have first crossed from the home, but the simulation puts that at only 30 to 90 ms. We have not found the rest.

## What stands in the way

- That delay. A paired run with `TERCET_MILESTONE_LOG=DEBUG` would show which step has grown.
- The shadow still applies every change and rewrites its files.
- On `kronecker` the credits alone take about 10 bytes a record between sites. Most of a young graph's are contacts, which the shadow could work out from its own changes.
- `tercet plan` still forecasts the traffic as if both sites made the credits, so it is too low for a busy cluster.
