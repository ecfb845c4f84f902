# What goes into format 11

## The problem

Several redesigns want new bytes at the same time: the fixes of the last wrong answers, a leaner tally, surges over days, a shadow that does not compute, a sweep of one lap, racing twins, and rows of fixed width.
They are built side by side, and a user must get all of them in one upgrade from format 10, a node at a time. If each chose its own way to switch, an upgrade would have seven moments at which replicas could disagree, and no test would cover their combinations.

So the rules were settled before the designs. **Everything on this page is reasoned**, except where a linked page has measurements.

## Four rules

1. **There is one new number.** Every change is gated on format 11, by [the usual two gates](../docs/dev/formats.md). Until it is released its bytes may change freely, and nothing migrates from one build of it to another.
2. **Finalizing rewrites nothing.** Old files are read where they lie, and take the new form at their next ordinary rewrite. At the real size there are terabytes of them, and rewriting all at once would stall T.
3. **What can be made again gets no stored form.** It is a call or a feed, and a node that lacks it falls back on what format 10 sends. So it needs no migration, backup or repair.
4. **A new record says from when it is complete,** and answers say so too. Nothing is guessed for the time before the upgrade.

| Other choice | Why not |
|---|---|
| A format for each change | Users would finalize several times, and every pair of neighbouring formats would need its upgrade test |
| A switch for each feature, in the cluster's record | Seven switches make 128 clusters to test, and no operator can tell which to want |
| Ending the live support of format 9, which would delete some fifteen gates | A cluster that runs the last release and has not finalized is still of format 9, and its logs are replayed by those rules. It would need a stop |
| Converting all files in the background after finalizing | It competes with counting for the disks, and ordinary rewrites do the same work for free |

## What it has

| Addition | For |
|---|---|
| A lane's batch of version 3, which moves Kafka's offsets and may have several dates, and those offsets in the log of receipts | [Offsets in the cluster](kafka-offsets.md) |
| Two causes in the change log that mark a lowered date, the point up to which those have been searched, and the dates that a verdict rested on | [Lowered dates](lowered-dates.md) |
| The valid issues of tokens, in the cluster's record | [Revoking without a clock](token-issues.md) |
| A restored cluster's own name beside its seed, and backups of format 8, which have the timetable of retention | [Restores under retention](bugs/restored-edges-stay-longer.md) |
| Two fields of an era of retention, `staggered` and `resumes`. A cluster with several laps begins a new era after finalizing, once three slots are free | [One reading in a period](one-reading.md) |
| Two kinds of item in a team's messages, from the first epoch of the new rules | [Fewer rounds](few-rounds.md) |
| Larger rounds for small teams with large heaps, from the same epoch; and batches of any producer with several dates | [A fourth look at the core](large-rounds.md), [the time of a call](call-times.md#a-day-from-a-far-site) |
| The list of erasures in backups of format 8, and its pages in the registry of a restored cluster | [A replay after a restore](bugs/offsets-that-went-back-undid-an-erasure.md#after-a-restore) |
| Credits of version 5, whose rows are in a Rice code. With them an erased number always gets a row in its tally's log | [The lean tally](lean-tally.md#credits-in-fewer-bytes), whose own files did not have to change |
| A note among the credits, with a file of rows beside it, and a call for the blocks of a large entry | [Credits in bulk](credits-in-bulk.md) |
| A file for each tally shard and UTC day, their list, the stamp from which the cluster keeps them, and their rows in backups of format 8 | [Surges over days](days.md) |

The calls for comparing replicas and for [voters' detours](voter-detours.md) are not gated. Voters run before the record can be read, and an older node simply refuses both.

## What the designs that are still to come may change

| Design | Stored or compared bytes | How it switches |
|---|---|---|
| Racing twins | None. A letter already follows from the lanes alone. Credits are compared by their sums, since the order of loose rows is not fixed | No gate is needed for the letters themselves |
| Letters bundled by machine; gossip of changes only | None | New calls, once the record has the format |
| One bit a record for the shadow | None. The shadow writes the same change log as today. The bits follow from that log and the lanes, so they fall under rule 3 | A new feed, once the record has the format. An epoch without bits is copied as today |
| Up to 256 parts | A higher limit in the record | Only a founding or a restore chooses the number |
