# The entry of format 9

**Problem.** Two needs change the same thing.

- With retention on a settled graph, a record makes 0.28 changes in one copy, and 0.19 of them are [ages](retention.md). An age was a change of its own, in a delta of its own, even for an edge that had just arrived or was just leaving.
- Alerts could date an edge only from the change log, which at the customer's rate reaches back 40 s. So an edge must know when its first call was made: to the minute for a day, and to the day for 90 days. That may cost 15% of the disk and 5% of the processor time.

Figures marked (M) were measured, and the others are computed. They assume the customer's graph: 100 billion edges at 9.1 bytes each (M), of which 8.6 billion are new each day, and one record in 20 new.

## The choice

An entry is a key, a neighbour and a **value**: one byte of age, and a *date*, which is a minute since 1970. Only the entry at the edge's smaller end has a value. It comes, moves and goes *in the same change* as its entry.

| Where | How the value is kept | Cost |
|---|---|--:|
| Lane | One date for each section of a batch. It may say "the stamp", or nothing | 1 to 4 bytes a section |
| The dealer's share | Records in runs of one date. A part takes its runs from the earliest date on | 8 bytes a run |
| Change | A `ValueList` behind the entries, as wide as the record's range of values needs | 3 bits an entry for arrivals, and up to 26 for departures |
| Renewed age | As before: a change of its own, with the old and the new byte | 13 bytes |
| Delta | One delta in place of two. A cell is a neighbour and an *edit* | 8 bytes a cell, as before |
| Shard file | The ages as before, and behind them a `DateColumn` | 7 bits an edge, and 12 more while it has its minute |
| A hub's move, a transfer | In the message or parcel that carries the entry | No round of its own any more |
| Backup | See [below](#backups) | |

Every new field comes last and is left out when it is empty. So **a page, a change, a parcel or a batch without dates has exactly the bytes of formats 5 to 8**. Nothing is converted, there is no second reader, and an old edge simply has no date.

## Dates fade

| | Option | Bits an edge | More disk | More changes a record |
|--:|---|--:|--:|--:|
| 1 | The minute, for 90 days, in a fixed width | 17 | 23% | 0 |
| 2 | The day for ever, and the minute for two days | 12 after three years, and growing | 16% | 0 |
| 3 | A sweep that logs each coarsening | 9 | 12% | 0.08 |
| 4 | **A rewrite coarsens what it writes** | 9 | 12% | 0 |
| 5 | As 4, at both ends of an edge | 18 | 25% | 0 |

Option 3 is the purest: checksums would cover dates, and every undo would be exact. But each edge would change twice more, which is a third more changes than we are left with, and a cluster without retention would need sweeps.

So a date *fades*, by `Dates`: it keeps its minute today and yesterday (UTC), its day for 90 days, and is then gone. Fading twice is the same as fading once at the later moment, so a file's bytes still follow from its epoch and its entries.
Files and changes fade 12 hours later than answers do. If T is further behind than that, [fading waits for it](bugs/dates-fade-behind-a-frozen-t.md). An answer at T is thus the same from every replica.

That has four consequences.

1. **The running checksum covers entries and ages, as before, and not dates.** So replicas compare equal whenever each has rewritten, and the checksums of format 8 go on unchanged. Dates have the CRCs of pages and logs, the simulation's judges, and [samples that replicas compare](bugs/replicas-did-not-compare-dates.md).
   A sum for each day in the trailer would let a rewrite check them too. It was not built: it covers no minutes, and every comparison would have to agree on which days still count.
2. **A change sets a date, and does not flip it.** Presence and age are still flipped, so changes could be applied in any order. With dates the order matters, to a salvage and to a read of the past.
3. **An epoch that is computed again is compared with the log by its checksums**, where the bytes differ. A shard that was rewound far behind its file may have lost some minutes. The same rule lets format 9 compute an epoch again that format 8 has logged.
4. **Two files of one epoch could, very rarely, differ in a minute,** after a long rewind across the fading hour. Repairs mix the pages of such files. So the trailer has a hash of the dated pages, which repairs compare, and a salvage takes no donor that has faded further.

## The earliest call of an epoch

An edge's date is the earliest among all batches of the epoch in which it arrives, and a batch without a date counts as earliest. Carrying a date with each record through the pass would widen every sort and message, for the 5% that are new.
Instead nearly every epoch has one date, which all its new edges get. If it has several, the records with an earlier one than the latest are listed beside the pass, and new edges are looked up there. While there are hubs, that list takes one more round.
A large epoch takes several passes, so its records are taken in the order of their dates. The first pass that has an edge then has its earliest call.

## The delta

| Option | Cells for a new edge: retention off, on | Bytes for a new edge; for a renewal | Why not |
|---|--:|--:|---|
| Format 8, without dates | 2, 3 | 16 or 24; 8 | |
| Dates in the second delta, as ages were | 4, 5 | 32 or 40; 8 | A date needs two cells of 14 free bits. It doubles the work of applying, in four replicas |
| Cells of 12 bytes | 2, 2 | 24; 12 | A dense delta without retention grows by up to half |
| **A tag in the 14 free bits, which names an edit in a `Palette`** | 2, 2 | 16; 8 | It was chosen. The palette can overflow, and the delta then widens its cells to 12 bytes |

**A wrong guess.** We first took the 12 bytes, to spare a second mechanism, and expected only a few more rewrites. But a node that is short of memory rewrites in proportion, and `MemoryTest` then had batches refused under slow syncs.
A palette holds 7,936 pairs of date and age. Live traffic makes a few for each minute, and a delta lasts six hours at most by default, so the wide cells are for a long `erasure_s`, a short window, or a large burst at a long row.
The palette lies on the heap, at up to 100 kB for a delta, and is not counted in its size.

A row's header shrank from 8 bytes to 4. Ages no longer need slots of their own, and a lookup finds presence and age in one search. Those lookups are split into [strands](strands.md), as a pass is; their gain was not timed in this form.
Arrivals and departures no longer change an age, which takes the changes from 0.28 to 0.24 a record, and from 0.40 to 0.31 if as many edges leave as arrive. The remaining 0.15 are renewals, whose number follows from the slack. That is part of the contract, and stays.

**For packed deltas.** A layer is a sorted list of (key, neighbour, edit), and `Value.then` joins two edits into one. It is associative, and 0 means that nothing is left, so any number of layers can be merged in order, in memory or as files.
An edit has one bit of presence, a byte of age and perhaps a date, which `ValueList` packs. An edit that does not flip presence is a renewal, or a departure and a return. A layer that is saved need not fade, since readers fade what they read.
`Delta.edit`, `Delta.read` and `Delta.overlay` are all that lookups, rewrites and passes ask of a layer.

**For alerts.** All dates of a group of subscribers lie in the rows of its own members, so `duty.edges` gives them without another read. A ring's least member has every one of its ring edges in its own row. When an edge arrives, that row has just been read whole,
so a pass could count the common neighbours that are a day old or less, and name candidates for slow rings without any log. One subscriber's contacts need a lookup in the row of each smaller contact, as its triangles do. That is the price of leaving out option 5.

## Measured

`experiments/core/retention.sh` takes one part through its epochs and rewrites on one thread. We ran its last minute in turn with `7af7dd32` on a busy machine, with a new date in each minute. For the last row its share of new edges was raised, and it ran two minutes. Each cell has format 8, and then format 9.

| Retention | µs a record, in each run | Logged bytes a record | Files, MB | Deltas, MB |
|---|--:|--:|--:|--:|
| Off, 5% new | 0.27, 0.28 / 0.33, 0.24 | 0.5 / 0.5 | 10.5 / 11.1 | 2.8 / 2.7 |
| 90 days, 5% new | 0.36, 0.40 / 0.34, 0.41 | 0.8 / 0.5 | 12.0 / 12.6 | 4.4 / 2.7 |
| 60 s, 5% new | 0.59, 0.60 / 0.59, 0.54 | 4.8 / 4.2 | 3.2 / 3.3 | 17.6 / 9.9 |
| Off, 50% new | 0.45 / 0.56 | 4.0 / 4.1 | 29.1 / 29.8 | 26.6 / 25.9 |

With 5% new records, the difference in time is within the noise. With 50% it is not, although this is only the graph's share of the 9 µs that a record costs a cluster. **The limit of 5% has not been checked on a whole cluster.**
These graphs are minutes old, so their dates are narrow. For dates spread as the customer's are, `DatedFileTest` holds the files' growth between 5% and 15%. `tercet plan` does not count that byte yet.

## Backups

A backup's edge is a pair of numbers, with a byte of age in the second. The date joins it there, as a code of 13 bits that stays the same from one backup to the next until the date fades.
So an edge is in at most three incremental backups because of its date. It is written apart from the gap to the last edge, so it takes one byte, or two while it has its minute.
A table of its own would have listed every dated edge twice.

Without retention a backup moves on with T, and hears again of each edge that has come or gone. Equal pairs cancel each other, but a date may have faded between the two. So the pairs are all faded to the last watermark first.

## Who may backdate

An ordinary producer may date its calls at most five minutes back. Checking that against the clock of the node that takes the request would fail twice: a wrong clock would decide, and a saved batch that is sent again after an outage would be refused.
So the node turns `called_at` into a `not_after`, and the lane judges it by the stamp, after it has looked for a receipt.

## From formats 5 and 8

Two things were not obvious, although nothing is converted.

- A cluster that is stopped has parts whose logs are some epochs apart. The new build rewinds the one that is ahead, and computes those epochs again, with ages inside the entries. The bytes then differ from the log's, which used to halt the node. With the comparison by bytes put back, nodes halted in all six runs that we tried on the recordings below.
- A replica that is behind computes in format 9 what another has logged in format 8. So "no date" and "the date is the stamp" must be different things in a lane, or one of them would give an old edge a date.

`bin/record-old-data` runs a simulated cluster with the classes of an old commit, and kills it while edges expire, a node lags, and batches and an erasure are only in the lanes. It keeps every file, ledger and document, and what the old build answers after a restart, until the last edge has expired.
`OldDataTest` starts this build on those bytes. `RestoreTest` has real backups of formats 3, 5 and 8.

`bin/upgrade-test` does the same on six real processes, with 650,000 edges and a hub of 200,000 contacts. From `7af7dd32` and from `789b7753`, all 223,031 subscribers had the right counts, and all 599,788 ages that were compared were unchanged (M).
The backups of both, and of `7b2bb8de`, restored with the right counts and ages (M). Those runs were made before the palette.
