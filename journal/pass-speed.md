# What a pass costs

## The problem

A record of `carrier` took 9 µs of processor time, against a roofline of 0.45, and the target is 4. [Storing replicas](storing-replicas.md) remove work that is done several times. This page is about doing it faster each time.
**It saved about a tenth of a pass and its credits, which is far from the half that the target needs.** We reason that this is 0.2 µs a record in a cluster. No cluster was timed with these changes alone.

## Where the cores go

Ten nodes of `7c5a55c5` ran `bin/suite --seconds 40` on 32 AMD EPYC cores, under async-profiler, which also sees the compiler, the collector and the kernel. The rows come from four runs of `paced` and two of `kronecker`, half of them with the parallel collector.
The suite's report failed in all six, probably on the profiler's output, so **their answers were not checked and their rates are not known**.

| Busy cores | `carrier`, with 2M/s offered | `kronecker`, at its peak |
|---|--:|--:|
| Applying changes, in four replicas | 3.1 | 2.3 |
| Looking up and shipping rows | 2.4 | 2.1 |
| Intersecting | 1.8 | 10.3 |
| Splitting and summing credits | 1.1 | 0.4 |
| Tallies | 2.2 | 0.3 |
| The thread of all tasks, and gRPC's threads | 2.5 | 2.9 to 3.3 |
| The compiler | 1.2 | 1.3 |
| Tunnels, logs, ledgers, the door, the collector and the rest | About 4 | About 6 |
| **All** | **18.1, 18.7, 18.8, 21.4** | **25.4, 26.3** |
| Of those, in the kernel | 3.2 to 5.2 | 3.6, 4.3 |

On `carrier` no method takes more than 0.6 cores, except for the loop that waits for overlapped cache misses, with 1.3. So there is no one cure.

**`kronecker` does not mainly wait.** It keeps 26 cores busy, most of all with unpacking long rows and matching them. In the core alone, eight parts would wait for their slowest for 17% of the time.
A large epoch takes many rounds, and each reads the long rows again. Rounds of 32 MB in place of 8 gained little with two parts, and would need more heap.

## Each change by itself

`EpochCost`, in [experiments/core](../experiments/core/README.md), takes two parts through their epochs on one thread. The streams had 24M records of `carrier` or `hubs`, 16M of `storm`, 50M of `warm`, and 6M of `kronecker`.
The builds ran side by side, or in turn, on a very busy machine, where **one run may differ from the next by a fifth**. Every run of a stream gave the same hash of all credits. No byte that is stored or sent has changed.

| Change | Step and stream | ns a record before | After |
|---|---|--:|--:|
| The parts' credits are merged, and not sorted again | Summing, `carrier` | 54, 55, 55 | **32, 29, 34** |
| Loose credits are dealt as whole words | Splitting, `carrier` | 73, 69, 72 | 71, 65, 76 |
| Each step of a delta's searches is fetched ahead in a tight loop | Looking up and offering, `carrier` | 340, 378 | **315, 295** |
| | The same, `warm` | 243 | 232 |
| A far row's new neighbours are appended, since a set needs no order | Intersecting, `kronecker` | 3,187; 2,639; 2,935 | **2,536; 2,482; 2,561** |
| Credits go to their table by the batch, and take one word there | Intersecting, `kronecker` | 2,536; 2,482; 2,561 | 2,190; 2,353; 2,958 |
| | Intersecting, `carrier` | 254, 253, 250 | 219, 191, 227 |
| A `Sieve` drops those of a long row's neighbours that no far row has | Intersecting, `hubs` | 906, 873 | **742, 836** |
| | Intersecting, `storm` | 1,368; 1,260 | 1,274; 1,258 |
| A row's offers are counted only as far as needed, and fetched ahead | Intersecting, `hubs` and `storm` | 836 and 1,258 | 760 and 1,185 |

The gain of the batched credits is in doubt: a later build that had them took 238, 212 and 258 ns, and the first build of all took 229, 266 and 234.
Six real nodes with all these changes took 1.2M records of `kronecker` and 3M of `storm`, and a full recount found every answer right. They starved on four cores, so those runs say nothing about speed.

Merging takes one pass for each doubling of the parts. With eight parts and `kronecker`, summing took 119 ns, and the old way was not timed there. We expect the two to be level at about thirty parts.

Replies between nodes are now encoded straight into gRPC's buffers, which was not timed. Decoding a payload of 1 MB makes 1 MB of garbage in place of 2, and took 71 µs in place of 134 in the best of four rounds.

## What failed

| Guess | What happened |
|---|---|
| "The set mispredicts, so a cell should hold its number and a mark for collisions" | It seemed to gain a sixth on `kronecker`, and was merged. That gain belonged to two changes beside it. By itself it took 2,873 ns against 2,675, and 1,094 against 922 on `hubs`, since its table is twice as large. Filling it without branches gave 2,607 and 1,040. It was taken out again |
| "Messages should grow by blocks, and not by doubling" | A quarter less garbage while offering, and no time saved. Later rounds made more garbage. It was taken out again |
| The parallel collector, with compact headers | 18.7 and 18.1 cores against 21.4 and 18.8, with a busy host in the run of 21.4. On `kronecker` it took 2.1 cores, where G1 took under 0.9 |
| Other limits for inlining and unrolling, or loops without safepoints | Nothing beyond the noise. The compiler does report some accesses to native memory as nested too deeply, but `MaxInlineLevel=30` gained nothing |
| Only rows of up to 64 or 384 travel unasked, in place of 1,024 | Nothing beyond the noise on `kronecker` |
| A delta moves a row's cells with one copy | No gain. That merge takes either about 30 ns a record or about 70, from one start of the JVM to the next, and we did not find out why |
| Huge pages for every delta; emptier tables of slots; a memo for `Homes.of` | Each gained at most about a twentieth of an epoch. The first two cost memory |

Giving up the far row's order broke `ClueFinder`, which was written at the same time and needs a sorted list. No test noticed. It now sorts its few numbers itself, and `PassTest` checks that.

## What is left

- **The Vector API was not tried.** Sets and the unpacking of rows take 0.6 of `carrier`'s 18 cores. On `kronecker` they take 6.5 of 26, so it could pay there. [A second attempt](pass-loops.md) tried it.
- A new edge's rows are fetched from memory once to ship or intersect them, and again to apply the change. Doing both at once would break the rule that a pass changes nothing, on which repairs rely.
- A pass and its credits make about 470 bytes of garbage for a record, in a dozen places of similar size.
