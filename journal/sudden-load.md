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
| 80,000, as kept | The p99 was 1.45, 1.41 and 1.35 s, and the slowest record took 1.7 to 2.0 s. These runs had no old build between them |

With all the fixes of format 11, `bin/benchmark --rate 2M --seconds 60` took turns with the release on 32 cores. Nothing was refused, and every recount was right. The host was busy in the first round.

| | `3cb1708c` | `0466eb77` |
|---|---|---|
| p99 from the first second, in s | 4.30, 4.24, 3.81 | 1.45, 1.33, 1.24 |
| Busy cores | 15.4, 13.0, 12.9 | 13.2, 12.7, 13.1 |

## The peak

`3cb1708c` and `60580e82` took turns at `bin/benchmark --rate max --records 120M` on 32 cores, and every run equalled the recount. The host was busy in the first two rounds. `60580e82` also has other changes of that day.

| | `3cb1708c` | `60580e82` |
|---|---|---|
| Million records a second | 2.62, 2.73, 3.73 | 3.13, 3.52, 3.73 |
| Million records in the first five seconds | 9.2, 7.7, 11.2 | 16.0, 17.7, 20.8 |
| Refusals | 13,151, 13,105, 12,781 | 16,336, 14,714, 11,989 |
| Oldest T in seconds | 8.9, 6.4, 5.7 | 7.2, 7.0, 7.9 |

The start is no longer slow, but the one quiet round shows no gain in the peak, so these runs do not prove that all of the lost 8% is back. `kronecker` was not timed.

## Cost

Records that cost far more than usual make T late once. On the simulated runtime, T stays fresh when nodes of seven threads count 125,000 records a second, which is a twenty-fifth of the usual (`SuddenLoadTest`). At well under that, with a flood in every lane, the advance alone would make it stale.
A node goes by its own threads, so it trusts too much if the others are far smaller.
A graph beyond memory, a small machine, and any cluster in the five minutes after a fault still begin slowly.
