# A new plan without a recount

**Problem.** Which duty counts which triple was fixed at founding. To take over a triple, a duty needs every edge of its three classes, with their ages, while records, erasures and expiry go on changing them.

## How the edges travel

| | Through the lanes | Inside the epochs (chosen) |
|---|---|---|
| Who reads | A task that pages through an export | The old owner's leaders, at agreed steps |
| What carries them | Import records in a lane | A section of the old owner's credits |
| Read at epoch E, added at | Some later epoch | E |
| An edge that is erased or expires in between | Comes back, unless the gaining duty remembers recent departures, or digests are compared and mended | There is no in between |
| State to resume from | A cursor, and a fence against a paused importer | None: the place in the sweep follows from the epoch |
| Copies between sites | One to the lane's partner, and one to each gaining site | One to each gaining site that lacks the source |
| Price | Admission must make room for it | The gaining duty waits for the source at each step |

The first design was the plan, and was never built. Counting its races decided it. A subscriber with 200 contacts has edges all over the sweep, so with a steady trickle of erasures nearly every copy would have needed mending.
A variant that added the stretch a few seconds later, to hide the wait, fails on recovery: the gaining duty would need credits from before the floor to which all logs are trimmed.

Only one duty is a source at a time, and it gains nothing meanwhile, so the waits form no cycle. They add one link's delay to T, and do not add up over the epochs.

**Why it is exact.** From the first epoch of a copy, the gaining duty takes the class's records, and credits nothing for it. It then has a subset of the source's edges, with the same ages.
A step makes the two equal for one range of smaller ends, or of larger ends where the smaller is a hub, and from then on both apply the same records, erasures and expiry to those edges. The two duties need not have the same hubs.
Two things were not obvious:

- An erasure that began before the copy has *spared* the contacts who called again, and the gaining duty never saw those records. The first step carries the list.
- A copied edge has no date, and an old edge that is repeated before its step looks new. So triples change owners only `history_s` after the last copy. Reads go by the owners of the epoch that they ask about.

**A wrong guess.** The drop first removed each entry when its own row was swept, which needs no messages. But that leaves half edges, so erasures had to ignore the class, and an erased number could have stayed in a file
that was reported clean. Both entries now go in one step, and erasures still apply to a class that is being dropped.

`TransferStepTest` fails if the spared contacts or the ages are left out of a copy, or if erasures ignore a class that is being dropped; each was tried.

## Order and pace

`Stages` is a function of the present assignment and the goal, so a second change needs no code of its own. No class is copied twice to a duty, which `StagesTest` checks on random plans.
If the disks are short, it copies the triples that fit, switches them, drops, and goes on. The sizes of the classes come from a sample of each duty's first keys.

Nobody reports progress. Whatever the rules demand through the horizon will be done before any later rules hold, so the next stage is ordered as soon as the horizon has passed the last step.
The pace can only change at the horizon too, 10 s ahead. Doubling it until T suffers would overshoot for that long, so it is a low constant, with a pause when T is late and a slow start after it.
Beyond memory that constant [was too much](bugs/copy-beyond-memory-held-t-back.md), so there the pace starts lower and grows in small steps.

## On a real cluster

Three sites of two nodes on one busy machine, with `history_s` 30 and 30,000 records a second. After 40 s, `--give` named a new owner for the triples, and one node was killed and started again as the first copy began.
The change took about 70 s, against a first estimate of 55 s. Over the run, T was at most 4.3 s old, and 118 batches were refused and sent again, all in the 10 s after that node was started again. A full recount agreed with all 58,570 counts that were checked.
That graph had under 3 million edges, so it says nothing about the pace. At 2M records/s [a change took 127 s](past-runs.md#changing-shape), on a graph of under 0.2 billion edges. **It has not been measured on a graph that fills the disks.**

## What is left

- A subscriber that becomes a hub during a copy has its row copied in the next step. That row has grown for one step at most, since a paused copy still takes empty steps ([hubs](bounded-heap.md#a-hub-that-is-copied)).
- The whole source is read, even for a small class, because rows mix their classes.
- A class moves whole. A duty without room for the largest class cannot take it, however many waves there are.
