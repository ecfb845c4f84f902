# The tally: totals, history and recovery

## The problem

One tally may hold 45M subscribers and take 3M credit rows a second. It runs ahead of T, so even an ordinary question is
about the past, and `at=` reaches 15 minutes back: 2.7 billion rows at that rate. That cannot live in memory, and a
question must not read it all. The tally must also restart quickly, and fill a new replica while it works.

## What we chose

**One log does three jobs.** Each epoch becomes an entry of bit-packed changes. The entries are the redo log, the
history of every subscriber, and the input of surges (see [surges.md](surges.md)).

- **Dense ids.** A subscriber gets the lowest free id of its shard when first seen; those first seen together go in the order
  of their numbers. So the ids follow from the credits alone, and one replica can apply another's entries.
- **Back pointers.** A record says when it last changed, and each change says when the one before it was. A past count
  is the present count less the changes on that chain: the cost follows how often the subscriber changed, not the
  distance. A hub costs one small read an epoch.
- **Fuzzy snapshots.** The same "last changed" field makes replay idempotent, so a snapshot is copied 4,096 records at a
  time between epochs, and never stops the applying. A full copy for a replica is the same snapshot, sent and not saved.
- **Prepare, write, commit.** The table changes only after the entry is written, so a full disk leaves nothing half done.
  Live epochs, replay and a replica's entries share the one commit. [The lean tally](lean-tally.md) later reversed that order.
- **No cache of our own.** The newest entries are in the operating system's cache; the heap holds only their headers.

We reasoned about two alternatives and built neither. Merging epochs into longer sorted runs bounds a hub's cost, but
writes every row once per level. Keeping versions in the table needs memory for the whole window.

## Measured

These runs predate departures and [the faster loops](tally-speed.md), and had 64 shards where there are now 16.

```
mvn -pl modules/protocol/tally -am test-compile
java -Xmx400m --enable-native-access=ALL-UNNAMED -cp CLASSPATH dev.tercet.tally.TallyBenchmark DIR 45000000 3000000 20 4
```

CLASSPATH is the module's test class path. The arguments are the population, rows a second, seconds and threads. Credits
are spread evenly, the worst case for caches, and 42% to 55% of the rows below are first sights. **These are single runs on
a virtual machine with 8 AMD EPYC cores that ran nothing else.** On 32 shared cores at a load average of about 110, applying
reached only 2.9M and 3.1M rows/s, at three times the CPU a row.

| | 20M, 0.6M rows/s, 70 s | 45M, 3M rows/s, 20 s |
|---|---|---|
| Encoding credits, one thread | 53.6M rows/s | 49.3M rows/s |
| Credits on the wire | 3.91 bytes a row | 3.61 |
| Applying, four threads | 13.0M rows/s | 11.7M rows/s |
| CPU of the whole process while applying | 217 ns a row | 224 |
| One epoch, median and worst | 3.8 ms, 104 ms | 22 ms, 235 ms |
| Subscribers held, and memory for each | 17.6M, 39.7 bytes | 33.2M, 39.6 bytes |
| Log | 6.46 bytes a row | 7.31 |
| A subscriber 5 epochs back, median | 0.01 ms | 0.01 ms |
| A subscriber at the start of the run | 0.09 ms | 0.09 ms |
| A hub 5 epochs back | 0.11 ms | 0.13 ms |
| A hub at the start of the run | 1.9 ms | 1.2 ms |
| Snapshot, and restart from it | 0.9 s, 0.5 s | 1.8 s, 1.1 s |

Both fit a 400 MB heap. A 70 s run at 3M rows/s, of an earlier version with the same format, wrote 5.56 bytes a row.
From that, 990 s of history at the top rate would take 16.5 GB of disk for each replica; no run was that long.

## Wrong guesses

- We expected about 70 ns a row, from counting instructions and assuming that cache misses overlap. The first version
  took about 1,000 ns on one thread. In a profile, a third of the time went on putting newcomers into the index, one miss
  after another. Fetching their slots 128 at a time took the run `20000000 2000000 16 1` from 998 to 690 ns of CPU a row.
  The load average fell from about 180 to about 130 between the two runs, so part of that may be noise. The largest item
  left is the first touch of fresh pages.
- The first version took its memory from an `Arena`, which gets no huge pages. It now uses the same allocator as the graph. We could
  not separate that change's effect from the noise.

## A permanent record

A tally used to be disposable: if both replicas lost it, the cluster recounted. There is no recount any more, and credits are trimmed within seconds,
so the tally is now held to the same rules as the graph's files. An old disk is still harmless, since a tally is a pure function of the credits: it is merely behind.
A replica tries the graphs' credits, then the log of any other replica, nearest first, and then a copy. If nobody in reach has what it needs, it says so in status and waits.

| Damaged | Repair |
|---|---|
| The snapshot, while the tally runs | It is written again from memory. Until then the replica reports nothing as durable. |
| An entry of the log | It is fetched from any replica, and its file is written again. |
| The same entry at every replica | A new snapshot makes it unnecessary. Questions that need it fail until it leaves the history. |
| Files that cannot be loaded | They are set aside. The replica starts empty, which is only a very old state, and is copied. |
| A record of the global history | It is set aside, and fetched from any tally that keeps one. |

**The hard case is a cold start at which all three replicas are damaged**, each in another place. Nobody is running, so nobody can send a table. Entries are the same bytes
everywhere, and can be mixed. Snapshots are not, because each replica takes its own. We considered three ways out, and built only the last.

- *Parity pages in the snapshot* repair a bit or a sector with no peer, but not a file that is cut short.
- *Keeping two snapshots* doubles their room, and fails if both are hit.
- *Sections that stand by themselves.* Each of the 16 shards has its own section, which names the stretch of the log that it needs. Every replica lists what is intact in its running tally and in what it has set aside.
  `CopyPlan` picks the newest unbroken stretch of the log for which every shard has a section somewhere. An ordinary copy to a new node is the same plan with one source, so the rare path is run all the time.

A tally is lost only if the same section, or the same entry after the snapshots, is lost at all three replicas. `TallyFaultsTest` and `TallyRepairTest` hold this to a naive model.

## Letting subscribers leave

With retention or erasure, counts fall to zero, and the number must then leave memory and disk. But ids are what makes the log small and a surge window cheap, and all
replicas must give out the same ones. The obvious moment to free an id is when the history no longer needs it. That depends on T, which replicas learn at different times.

| Option | Why not |
|---|---|
| Key the log by number | About two more bytes a row, and a window becomes a hash table: some 24 bytes for each active subscriber instead of 2. |
| Let each replica choose its own ids | Entries would differ, so one could not repair another. |
| Free after a fixed time, and stop while T is frozen for longer | After a long outage, every tally would have hours to catch up. |

So a subscriber leaves after exactly three times `history_s` at zero, whatever T is, and that epoch gets an entry even if nothing else happens in it. If the history still reaches back
to the subscriber, the replica keeps a *tombstone* of its own until it does not. Tombstones pile up only while T is frozen, and [spill like the table](bugs/leavers-filled-the-heap.md). The entry also starts a new file of the log and, one history later, a new snapshot, so the
number is gone from every file about four times `history_s` after its last edge, or 66 minutes by default. `ForgettingTest` decodes the files to show that, and runs a year of churn in which the table and its files stay flat.

## Memory

A node's tallies keep at most half of `--memory-mb`. Beyond that, new blocks of their tables and surge windows are mapped from nameless scratch files, and the operating system
decides what stays in memory. A tally that is far ahead of a frozen T also needs about 200 bytes of heap for each epoch. After 150,000 of them, which is over four hours, it waits for T.

A spilled page may come back from the disk at any read, so [every read is checked](bugs/scratch-files-unchecked.md). A checksum of the whole table, verified at each snapshot, would have served
a wrong number until then. A check inside each record would have missed the index, the windows and a lost write. So each 64 bytes that spill have 4 bytes of checksum in memory, and what has not spilled has none.
These are two runs each of `TallyBenchmark DIR 5000000 1000000 15 2 [64]` on a shared machine, in nanoseconds of CPU a row:

| | All in memory | Mostly spilled |
|---|--:|--:|
| Unchecked | 439, 493 | 573, 624 |
| Lines of 128 bytes, with a check before each addition too | 485, 493 | 1,100, 1,221 |
| Lines of 64 bytes (chosen) | 413, 479 | 854, 901 |

The figures below are from before that check. Spilling cost about a quarter more CPU while the operating system has room to cache the files. We could not limit that cache here, so **paging itself is not measured**; it costs up to two
random reads for each row of credits. These are two runs each of `TallyBenchmark DIR 20000000 600000 70 4 MB`, with a table of 675 MB, at a load average of 70 to 100 on 32 cores.

| Memory | CPU a row | Median epoch | Restart from the snapshot |
|---|---|---|---|
| Enough | 549, 581 ns | 16, 23 ms | 1.4, 1.4 s |
| 200 MB, of which the tally keeps 100 | 698, 751 ns | 21, 21 ms | 1.7, 1.5 s |

A node now has about six small tallies instead of one large one. So a table has 16 shards instead of 64, an idle tally writes its mark every 5 s instead of every second, and only the first
tally of each duty keeps the global history.

## The global history

It was a list of points, in which a lost record would have passed for a quiet time. Now each record says "these were the counts from this
epoch until that one". Every record is true by itself, so a loss is a visible gap, copies can be merged in any order, and thinning only means dropping the records
that contain no whole minute. One scrub does the verifying, thinning and filling, and is also how a new replica gets its history.
It is the one thing in a tally that grows with age, because the API promises every minute for ever: at most 19 MB and 1,460 files a year.

The scrub drops each file from the operating system's cache first.

## The barrier and the journey

Confirming T and reaching a subscriber's home each cost a round trip, and one after the other they would exceed 500 ms
between the farthest sites. Tallies are ahead of T, so `Gather` asks for the last known T and the next nine epochs while
the barrier runs, and then picks the one that the quorum named. Nothing above that epoch is ever shown.
