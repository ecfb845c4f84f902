# Several threads in a part

## The problem

A part computed on one thread. On the reference, the plan gave one duty 44.5% of the records and another none, so half of a site's leaders could be idle while the others set the pace.
More parts would have used the cores, but each part costs messages to all its team mates, feeds and tallies, and their number is fixed at founding.

## The options

| Option | What it changes | Verdict |
|---|---|---|
| More parts | Nothing in the code | Messages grow with the square of the parts. It cannot help a cluster that has grown |
| Several *groups* in a part, each of which is a party to the rounds | The slices of hubs, and so the files, the listings, the backups and the rule by which edges expire. It needs a setting that is fixed at founding | Only reasoned about |
| **Strands: one pass, split by shard** | Nothing outside a pass | Built |

Every step of a pass reads only the row under an entry's key. So a pass can be cut into ranges of a part's shards, the *strands*, which need nothing from each other. Their items go into the same messages, and their changes into the same log, in the order that one thread would have given.
Two steps need several rows, and run alone: choosing the shorter slice for an edge between hubs, and turning a row into a hub. Shards also apply their changes side by side, at followers too.

The number of strands decides which rows wait for a later round, and so shapes the messages. Two leaders of one part must send the same bytes. So that number follows from the pass's records alone, one for every 4,096 and at most eight, and never from the machine.
How many *threads* run them is free, and a small epoch wakes none. `PassTest` holds four threads against one, byte for byte, with eight parts. In the simulation, a small round makes nearly every pass split, though on one thread.

Sweeps for expired edges, and the steps of a transfer, still take one thread in each part.

## What went wrong

A page cache is for one thread, so each strand has its own. At first their number followed the cache's size, and strands that shared a cache took turns. A young graph has almost no files, so it had one tiny cache, and **all strands ran one after another**.
Every test passed, and a profile of processor time looked right. We had lowered the parts from four to two, and the peak fell from 3.4M records/s to 2.5M. Status showed leaders computing for two thirds of their time beside idle cores, and a profile by the wall clock showed the lock.
The number of caches now follows the node's memory.

At first each strand had an equal share of a round's bytes, so one strand with a hub's rows needed many more rounds than one thread had. In the simulation, T then fell 12 s behind during a change of plan. Strands that have nothing to ship now leave their share to the others.

## Credits, sorted once

A part's credits went through a hash table, were copied to three arrays, and were sorted with an index, twice: once for each team mate, and once when the shares were summed. That was 17% of all processor time late in a run of `carrier`.
A credit is now one word, and the sort that the tallies need anyway adds them up. A small table in front catches the subscribers who are credited again and again. The same profile now gives these steps 9%.

## Smaller things

| Change | Measured | Kept |
|---|---|---|
| A hub's slice is searched for 64 short rows at once, and two hubs' slices meet only where they overlap | Those searches were 7% of the processor time on `storm`, and 8% while `hubs` were joined. We did not profile them again | Yes |
| Less inlining, which local clusters already had to spare the compiler | The core alone, on twenty machines of four cores in turn with the default: about a tenth less processor time. We had expected it to cost time | Yes |
| The JDK's internal `Unsafe` in place of memory segments | In the same runs, about 6% less again in the core, which is under half of a node's work | No; it is not a supported interface |
| One, two or four parts on one machine | The host was too busy to tell them apart | Two, which send fewer messages |
| Fewer wake-ups in an idle cluster | A profile had no item above 5%: timers, gossip, seals and the tunnels' acknowledgements. Nothing was changed | |

## Where the limit is now

[The figures](past-runs.md#with-several-threads-in-a-part) on separate machines are better for uneven traffic: `hubs` had a p99 of 4.9 s just before the caches were split, and has 2.0 s now, though on other machines.
Strands let a node use all its cores for one duty, but they cannot move work from a slow machine to a fast one. When one virtual machine needed three times as long as its neighbours, they waited for it for half of their time.
Its site then fell 7.5 s behind and copied the other site's changes, which more than doubled the traffic between sites. Shares that follow a machine's speed have not been tried.

**On one machine the peak rose by about a fifth, but its ratio to the version in memory hardly moved**, from 0.76 to between 0.76 and 0.80. Those two comparisons ran on different hosts, and we cannot reconcile them. The cores are nearly full there, so only the cost of a record counts: 8.7 µs against 6.3. We had hoped to save a third.
Much of what credits gave back seems to have gone to [a plan that evens out the duties](beyond-memory.md), which holds 7% more. The rest is spread thinly:

| Late in a run of `carrier` | Share of the processor time | Done so many times |
|---|--:|--:|
| The pass | 29% | 2 |
| Tallies and their surge windows | 20% | 3 |
| Applying changes to the deltas | 11% | 3 |
| Splitting and summing credits | 6% | 2 |
| Network threads and turns | 13% | |
| Compiler and collector | 8% | |

The version in memory had two replicas, and no change log. To pass it by a fifth, some of this must be done fewer times, and not merely faster. For example, a follower could take its leader's tally blocks and files instead of making its own.
