# One reading in a period

## The problem

Retention's sweep had up to 32 laps, so that a hub's edges would not leave together, and each lap read the whole graph. At [the real size](real-size.md#the-bottlenecks) a step read about a million entries of a part, on one thread and inside an epoch, and those epochs had most of the slow batches.
The least that a sweep can read is each edge once in a period, which is 13,000 for such a step.

## Options

| Option | Verdict |
|---|---|
| One lap | It also lets a row's due edges travel together, which a probe put at 0.3 µs a record on `settled`. But a hub loses all its due edges in one step |
| One lap, and an era names the hubs that keep theirs | This was the plan. A new hub needs a new era, of which there are seven in a window, and a carrier gets a new mass caller every day. The list would also publish numbers, and outlive their erasure |
| A row takes more steps if many of its edges are due | Duties hold different parts of a row, and must drop an edge in the same epoch. A recount would need whole rows |
| Keep the timetable, and let the first lap list the due edges of all | It needs no new format. But the lists hold a whole period's departures, up to a quarter of the edges, and the row's page is long gone when each is used |
| **Stagger the laps** | Chosen |

A staggered lap lasts the whole period, and follows the one before by 10 s. So all 32 pass a row within about five minutes, and one reading lists the due edges of each (`graph.DueLists`). A hub is divided as before, and nobody has to know which rows are hubs.

**The lists are only a cache.** A record can only put a departure off, so a list may have too many edges, but never too few. Each is looked up again in its epoch. A leader that has just started has no lists, and pays for a few steps what every step used to cost. So does a row whose due edges outgrow its share of 16 MB.
Entries that move in, with a hub's turn or a transfer, bring old ages, and end all lists. The shard itself counts those, so no caller can forget to.

For the same reason a leader can read for the next step while that epoch is still being filled. That also holds for plain laps, and in format 10. Most of a step turned out to be [the reading of its edges' rows](reading-ahead.md).

On 32 cores at 2M records/s, where `settled` has nine laps, the sweep now takes 0.07 to 0.10 µs a record, against 0.18 in [one earlier run](cost-yardstick.md#processor-time).

What this gives up is the first option's 0.3 µs. Much of that belongs to the workload: in `settled` a quarter of all edges is due in the first period, where a steady graph has at most a thirtieth, which is about one edge in a row.

## The upgrade

An old age says only at which plain visit its edge is due. Any other visit is early, or up to a whole slack late, as it was [after a restore](bugs/restored-edges-stay-longer.md). So the era of an edge's last record decides its phase, and both sweeps run until the old edges have gone.
An upgraded cluster therefore reads less only one window later. No edge leaves at another moment than it would have. With one lap, which is any window under an hour, nothing changes.

Four real nodes were upgraded from `3cb1708c` one at a time, with 21 laps and 10,000 records/s, and then finalized. The cluster began its new era by itself, 149,601 edges departed, and all 5,950 counts were right.

## A pause

After a stop or a restore, T had to [take every step](bugs/slow-catch-up-under-retention.md) in which an edge had fallen due. Now the horizon waits for a survey after a gap of 110 s, or of one period if that is less. `Pacing.isSlowToCross` adds up the steps, the reading and the departures.
If that is over 100 s, the next era gets an epoch `resumes`, before which it has no visits, and a pace for all that has piled up. T leaps there.

| Other choice | Why not |
|---|---|
| An era with a long window, and then the old one again | It takes two of the seven |
| A list of pauses beside the eras | An age wraps round five periods after it is due. Only a new era can tell overdue edges from young ones |
| Always pause | Seven restarts in a window would use up the eras, and a short stop would keep edges for a whole period more |

`LongStopTest` has T fresh within 30 s of a day's stop, in virtual time. No large graph was timed after a stop or a restore.

A record from within the pause gets the age of the first visit after it, at the earliest. That is when its edge would leave anyway, and it keeps that age from wrapping too.

While T is late, the ages are now surveyed every 15 s, where a window of 26 days waited for hours. So a pace that was [based on a guess](bugs/expiry-after-a-restore.md) is corrected once a leader has measured its edges.
What is settled up to the horizon cannot be slowed, so edges that cost many times the guess still make T late. Holding the horizon back for a slow duty would turn that into a pause, but it would also stop the other duties, and was not built.

## The first rewrites

Small shards' thresholds ranged from 1 to 1.5 times the least, so a young graph's first rewrites came 2.5 times as densely as the later ones. They now range up to twice, as those of large shards did. By that rule the first wave is half as dense, and deltas are a fifth larger on average. This is reasoned, and was not timed.

## A loop that was never compiled again

On `settled`, `FileRow.readStatesInPage` fell out of its compiled code 800 times a second. The sweep only asks for entries that are there, so the compiler had left out the branch for absent ones. Usually the first such entry has the method compiled anew.
But the compiler gives up on that after 200 recompilations, and it adds up those of every method that it inlines, each time that it does. One read of native memory inlines six methods of the JDK, which had 18 recompilations together in a node's log. A dozen reads are then enough.
That can strike any loop over pages, so a node now runs with a limit of 10,000, which ended it in three probes of three. Our own run on two nodes did not show the fault, so the cause is inferred from those counts.
