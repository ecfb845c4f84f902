# A sudden load gets its first second on trust

**Problem.** Since a lane [takes only what it has seen counted](seen-counted.md), `bin/benchmark --rate 2M --seconds 40` had a p99 of 4.2 s, where `3b9a6fe8` had 1.6 s.
The driver's history showed why. Batches that were due in the first three seconds waited 3 to 4.3 s for their acknowledgement, and the queue was gone only after 7 s.
A round, from a batch's arrival until T passes it, takes about a second. The [tickets for large batches](bugs/slow-batch-in-every-lane.md) began with 100,000 records, and each lane with one batch, so both had to grow twentyfold, one behind the other.

## The rule

While the cluster is well, each lane may hold an *advance* above T, whatever it has measured (`Advance`). A batch that fits needs no ticket, and none may overdraw it.

- It is 80,000 records for each of the node's threads beyond three, and at most 600,000. If there are fewer live nodes than lanes, they share it.
- There is none while T is 2 s old. So no more than about 2 s of any flood gets in by it.
- There is none for five minutes after T has been 3.5 s old with records waiting. A cluster that has lost the bet does not make it again at the next lull, and neither does a lane that moves in an overload.
- There is none while any node's graphs take more disk than it has memory, since their speed then [hangs on the caches](bugs/cold-caches-after-a-restart.md). Change logs count too, which errs on the careful side.

This is a bet by threads, as was [the one that was removed](bugs/first-allowance-too-large.md). That one was 750,000 records for a lane at seven threads, where this is 320,000. It also had a floor for small machines, could be overdrawn, and knew nothing of T's age or of memory.
Nodes of up to three threads get nothing, so the simulation, whose nodes have one, takes the same course as before.

## Options

| Option | Result |
|---|---|
| Grow faster, with no bet | Not built. By arithmetic, nothing is known for the first second, and the 2 million records that wait meanwhile then take another 1.5 s. That cannot reach 1.6 s |
| Measure the leaders' busy time in the first round | Not built. It has the same first second, and a first round mostly times cold code |
| Trust a second of the configured `records_per_s` | Not built. A laptop that runs the reference topology would trust 2 million records |
| Let the least backlog begin at the advance | Not built. A lane keeps that while T stands still, so a sudden slowing would let in several seconds of traffic in place of one |
| 60,000 records for each thread | The p99 was 1.66, 1.55 and 1.66 s, against 4.50, 4.18 and 4.40 s at `3cb1708c` in turn. The slowest record took 2.3 to 2.4 s. Batches that were due after about a second still waited up to 1.3 s, probably because the first round of a new cluster outlasts 240,000 records |

## Cost

Records that cost far more than usual make T late once. On the simulated runtime, T stays fresh when nodes of seven threads count 125,000 records a second, which is a twenty-fifth of the usual (`SuddenLoadTest`). At well under that, with a flood in every lane, the advance alone would make it stale.
A node goes by its own threads, so it trusts too much if the others are far smaller.
A graph beyond memory, a small machine, and any cluster in the five minutes after a fault still begin slowly.
