# Changing the plan

**Problem.** New machines, drifting traffic, a retired site and a tally lost on both replicas all move work while ingest runs.
Handing a triple from one site to another at an epoch is where a count goes wrong: the new owner must credit from exactly
where each tally had got to, and after a site is lost those places differ.

| Option | Moves | Needs | Built |
|---|---|---|---|
| Hand over at an epoch: new holders load history without crediting, then take over | Only what changes | A plan named in every seal; a way to split and merge tallies and their 15 minutes of history; a separate recount for a lost site's subscribers | No |
| **A new generation recounts everything beside the old** | Everything | Nothing new: a slice that starts empty already reads archives, then lanes | Yes |

**Choice.** The recount. A generation is a pure function of the records, so two generations agree at every epoch and the
switch needs no coordination beyond the write that already publishes T. One path serves four cases, and every replan
exercises the code that a disaster will need. It is about 60 lines in `PlanChanges` and `Publisher`, and `Archives`.

**What it costs**, measured on separate 8-core machines with the Halvard links, growing from 30 to 40 under 2M records/s
(`tercet replan --config`, with 1.07 billion edges loaded):

| | |
|---|---|
| Until the new generation answered | about 100 s, so about 11M edges recounted a second |
| Record to answer meanwhile | p99 1.3 s, worst 2.2 s; no refusals |
| Graph and tallies in memory | 65 GB before, 139 GB at the peak, 71 GB after |

Extrapolated, 10 billion edges take a quarter of an hour. That is acceptable for growth. After a *retirement* T stays frozen
for that long.

**What we got wrong.**

- We first let any replan start. A recount cannot be called off, so one that does not fit would leave ingest refused with
  `memory_full`. A replan is now refused up front unless it fits, [growth included](bugs/replan-waits-for-a-dead-generation.md). The consequence is awkward: **add machines before the
  present ones are half full**, or add many at once. A retirement is never refused, and [overran the budget](bugs/recount-past-the-budget.md)
  until old graphs were made to give way.
- A site that holds no edges never caught up, and a replica with a full disk held up the switch. Both are in `bugs/`.

**Next.** Replace one replica at a time, which needs no spare memory but gives up the standby meanwhile; and let sites whose
triples did not change keep their slices.
