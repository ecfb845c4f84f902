# Admission: one debt against a measured capacity

**This was merged, and [taken out again](#why-it-was-taken-out).** It is kept as [a patch](../experiments/admission/README.md). "The earlier design" below is the one that runs today.

T must stay within 15 s under any overload, yet a failover or a ten-minute outage should refuse nothing. A configured rate cannot do the first, since one record may cost a million times another.
Nor can a limit on T's age: by the time T is 10 s old under eightfold load, 80 s of work has been acknowledged.

**Problem.** [The earlier design](admission.md) inferred speed from T. But T stops both when machines are full and when input is missing, so 24 rules, five states and five estimates guessed which it was. They had 25 pages in `bugs/`, five of them open.

## The rule

**The lanes together admit capacity × 4 s / debt, between half of the capacity and 2.5 times it.** Beyond 4 s the rate falls only with the root of that ratio. While a site is missing, the target is 6 s.
A node that is refusing also *brakes*: once T is 5 s old, its rate falls with the cube of that age or of the debt ([why](bugs/capacity-that-kept-falling.md)).

| Word | What it is | Class |
|---|---|---|
| Work | A batch's records. A [costly](costly-batches.md) one counts one more for each 100 steps beyond 1,000 a record | `CostLimit` |
| Debt | All work that is stamped and not yet counted, in seconds at the capacity. Lanes gossip their totals by epoch | `Debts`, `Counted` |
| Speed | The cluster's work in the epochs that a team has finished, over that team's busy time. A team that waits for input is not busy, so its speed does not fade | `Meter` |
| Capacity | The speed of the slowest duty at its faster site, or that of the *path*, which is the links, gateways and tallies | `Capacity`, `PathMeter` |
| A lane's part | Its max-min fair share of the debt. Its queue is fair to producers, so small batches overtake large ones | `Admission`, `LaneGate` |
| Ticket | A batch that is worth over 2 s of an even share needs one, from one node for the whole cluster. Sites take turns | `Tickets` |

The capacity starts at 2,000 records a second, and 30,000 more for each thread that a node has beyond two. So ten nodes of eight cores let in 4.5M/s at once. No team is believed to manage more than eight times what it was given.
An epoch that takes over twice as long as its work explains holds batches back until it ends. If the epochs behind it then pass at once, it was a pause, and the speed is kept.
A batch is held for as long as its deadline allows. Once one has been refused, those that would wait over 2 s are refused at once.
Whatever the debt, a lane takes one batch that needs no ticket every 5 s ([why](bugs/long-epoch-shut-every-lane.md)).

## What was tried

The figures here are T's worst age in `AdmissionTest`, on the simulated runtime.

| Attempt | Result |
|---|---|
| Buckets that hold 2 s of the settled capacity | 37 s when counting became twelve times too slow: the rate fell in time, but the saved tokens went in. They now hold 0.75 s of the present rate: 13 to 15.3 s over eight seeds, where the earlier design had 11.7 s with one |
| An overdue epoch bounds the speed by its work over twice its time | 17 s. The bound now falls with the square of its time |
| Averaging a pause into the speed | Refusals after a pause of 5 s, since the speed took a second to recover |
| The path is fully busy whenever T is 1.5 s old | It took a long way for a full one. With round trips of 400 ms, it measured its own admissions, and refused an easy load. Its busy share now rises from 1.5 to 3 s |
| The root of the ratio below the target too | Teams that are saturated by each epoch's fixed cost got only 1.1 times their rate, and refused what larger epochs could count |
| A floor of 2,000 a second under the capacity | Machines that count under 400 never caught up. Once T is 10 s old, the floor is 100 |
| A first capacity of 2,000 on all machines | By arithmetic, 2M/s took three rounds of measuring, which is about as long as a batch can be held |
| One target in an outage too | Two sites of three count at 75% load, and refused while they worked off the first 15 s. With 7.5 s, a flood left T 15.4 s old after a retirement |

**Narrow links were the hardest.** Feeds that queue on a full link give up and change routes, so throughput collapses once T is about 4 s old. The earlier rule happened to stay below that. With one site's links at 2 Mbit/s:

| Rule | T's worst age, by seed, in seconds |
|---|---|
| The earlier design | 5 to 10, over eight seeds |
| The path's busy share alone, full while the wait grows | 15, 20, 39, 44 |
| A lane with slow confirmations gives way | 31 to 45. The debt came from the *other* site's lanes |
| Any seal over 1 s old holds T at 1.6 s | 4 to 12. Not kept: large clusters have such seals all the time |
| Seals 0.75 s later than usual, beside idle teams, hold T near its usual age plus 0.75 s | 8 to 18 |
| The same, with half of that allowance | 4.5 to 17, over ten seeds |
| Also, late gossip does not end that state, and a leap after a stop is left out | 4.5 to 36, over fifteen |
| **The path has a meter of its own, which divides two fading sums** | **3.8 to 5.3**, over fifteen |

We had taken the fault to be in noticing a full link, and tuned that four times. A trace of one bad seed showed that it was noticed every time.
The path had used a team's meter, which judges each stretch of epochs alone, and forgives one that was a pause. But a link holds several epochs at once, so a leap of T seemed to have taken no time, and the capacity jumped to twice the truth.

## On real processes

`45f92cee`, with the earlier design, and `54ab60c5`, which had no brake yet, took three turns each on 32 cores and one disk. Every answer was right, by a sampled recount.

    bin/suite --depth sample overload --capacity 4M --seconds 60 --cluster-options '--jvm-warm-up 10'

| | Earlier design | One debt |
|---|---|---|
| M/s in the first 5 s | 2.9, 4.6, 4.5 | 5.5, 5.3, 5.9 |
| The worst 5 s of the first 25 | 1.1, 4.6, 4.3 | 4.9, 4.6, 4.4 |
| M/s from 30 to 60 s | 3.33, 1.95, 2.32 | 2.30, 2.58, 1.97 |
| The smallest site's share of the mean | 0.97, 0.94, 0.98 | 0.81, 0.88, 0.87 |
| Oldest T, s | 10.2, 8.3, 8.8 | **19.0**, 10.4, 12.9 |
| Copies between sites | 2.46, 2.57, 2.78 | 3.16, 2.63, 2.60 |

**Neither holds 90% of its best rate, which was the aim.** Both fall about when the first rewrites begin. The new rule let T go stale then, which led to [the brake](bugs/capacity-that-kept-falling.md).

Small cold nodes start more slowly than before. Ten of two threads each, on ten cores of a full machine, measured 2,000 to 5,000 records a second for their first half minute, and T reached 15 and 18 s in two runs.
Their epochs were slow with no records too, so refusing cured little. We have no such run of the earlier design.
Those were runs of `LinkFaultTest.ingestIsRefusedWhenNoPathIsWideEnough`, and both failed. It passed among the other tests on 32 cores, where T reached 12.1 s.

## Why it was taken out

Two of `OverloadTest`'s three floods made T 21 and 22 s old, with six nodes on 32 cores. Their histories show why.

| Second of the flood | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| M records let in | 1.7 | 2.5 | 3.6 | 1.1 | 0.6 | 0.3 | 0.3 | 0.1 |
| In the other run | 2.1 | 3.4 | 3.6 | 0.5 | 0.5 | 0.4 | 0.2 | 0.1 |

The nodes' threads gave a first capacity of 1.6M/s, and they counted about 0.35M/s. The light load before the flood had not corrected that, and with no debt the lanes take 2.5 times the capacity. So over 20 s of work was in before anything was measured.

**We had traded one fault for its opposite.** The first capacity was raised so that a new cluster would take 2M/s at once. The same tests had passed on five cores, but there a node has two threads, so the raised guess was never tried in a flood.
The next things to try are a third of that guess, or no more than the capacity itself until a team has been busy.

Two more faults are open in the patch:

- Seed 1000372 loops in `Tickets.await`. By reading, a call to the keeper that fails at once is repeated without a pause.
- After all 120 nodes of a graph beyond memory had restarted, about 8M/s got in on cold caches, and T stayed 25 to 58 s old for 130 s. The same guess is the likely cause.

Whoever takes it up again should go in this order:

1. Lower that guess, and run `bin/test --only e2e.OverloadTest` on 32 cores. On few cores the guess is not used, and the test passes.
2. Mend the loop in `Tickets.await`, which seed 1000372 shows at `127c404c`.
3. Run `overload` of `bin/suite` with its files in memory, in turn with the parent. The brake has not been timed.

## Pulses

An epoch of a settled graph reads most pages, however few records it has. Admitting less then lowers the measured speed, which admits less again. Stamps allow no step longer than 500 ms, but batches can wait without one.
[A patch](../experiments/pulses/README.md) therefore opens all lanes for one step in three. Three nodes on five cores had 33 million edges, and switched every 30 s:

| Seconds | Pulses | k records/s |
|---|---|--:|
| 40 to 70 | No | 460 |
| 70 to 100 | Yes | 680 |
| 100 to 130 | No | 510 |
| 130 to 160 | Yes | 770 |
| 160 to 190 | No | 220 |

In the fourth spell the rate overshot to 1.6M/s, the shadows began to compute too, and the cluster had not recovered by the end. The patch now limits the overshoot. One more pair of runs, beside other work, showed no gain. So it is not merged.

## What it cannot do

- A cluster that has counted nothing since it started has no speed. If a fault stops it then, it is taken to count 200,000 records a second for each thread, [which slow machines do not](bugs/idle-cluster-flooded-as-an-outage-begins.md).
- A batch that takes over a second to count [waits while counting is far behind](bugs/large-batches-as-an-outage-begins.md).
- About a second of traffic is in before anything shows, so a sudden drop in capacity to a thirtieth can just make T stale.
- If T is over 4 s old for a reason that no fault explains and no lighter load cures, the rate sinks towards 10,000 records a second.
- The aim was 600 fewer lines. It has about 200 fewer, since the measuring took more than foreseen.

## Which lane

A producer's name used to choose its lane, and eight producers once fell seven to one on a site's two lanes. The sequence is now added to the name's hash, so a producer's batches go to the lanes in turn.
A resend has the same name and sequence, and so still meets its receipt. Sequences that all leave the same remainder use one lane, as before. The price is that a lane's failover delays some batches of every producer, and not all batches of some.
