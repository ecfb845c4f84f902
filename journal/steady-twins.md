# Twins that stay, and twins that are called

## The problem

At [the real size](where-time-goes.md#with-fewer-rounds-deeper-reads-and-steadier-roles), a team needed twice its median part's own work for an epoch, while five sixths of the processors were idle. Only 2 to 8 of its 12 parts [raced](racing.md), and the fewest under load.
A part's own work was 75 ms for 15,000 records and 100 ms for 44,000, so we looked for a fixed price of 60 ms, and for a leader that used only one thread.

**Both guesses were wrong.** The figures of this section are measured, from that run's logs and counters.

| Seconds into the run | The median part's own work in a plain epoch, ms, by its records | A line through those |
|---|---|---|
| 0 to 160 | 47 for 6,000; 84 for 14,000; 135 for 23,000 | 13 ms and 5.2 µs a record |
| 160 to 320 | 44 for 7,000; 114 for 23,000; 188 for 44,000 | 17 ms and 4.0 µs |
| 320 to 480 | 20 for 3,000; 68 for 24,000; 153 for 70,000 | 17 ms and 1.9 µs |
| 480 to 640 | 21 for 7,000; 51 for 24,000; 125 for 71,000 | **11 ms and 1.6 µs** |

- **There is no fixed 60 ms.** The small epochs came early, on cold caches, and the large ones late. A cache took eight minutes to fill.
- **A team's time is its slowest part's own work and 21 ms,** at the median of 7,668 epochs. So rounds and messages cost little.
- **Passes already ran on all four cores.** A pass of 15,000 records has four [strands](strands.md), and the pool's threads used up to 0.9 cores. Their time went into reading pages.
- **The slowest parts were mostly cold, and not on slow hosts.** In Virginia's worst 40 s, leaders that read 27,000 to 32,000 pages a second took 190 to 280 ms. Those that read 3,000 to 17,000 took 50 to 130 ms. No host took much over a fifth of a core. In a later stretch at Madrid, the slowest were mostly unraced leaders on hosts that took a third of a core or more.
- **Our own rules made them cold.** Nodes were called slow 214 times in eleven minutes, 82 of the 120 at least once. A twin that had just woken lost its race, was called slow after 90 s, went back to storing, and lost its cache. An overload sent twins away too. Each later came back cold.

**The limit** is therefore a warm part's own work, which is about 40 ms at 2M/s and 100 ms at 6M/s, in epochs that last 250 to 500 ms.

## Racing by the machine's processors

The old rule took a leader's share of time for the machine's. But at a large site a twin has a machine, a disk and a cache to itself, so its race costs nobody anything until the processors are full.

| | Before | Now |
|---|---|---|
| A race begins | The median leader works for under 35% of its time | The machine's processors are under 45% busy. The old condition holds too only if the machine has another replica of a home duty |
| It ends | The team is saturated, and that leader works for over 45% | The processors are over 85% busy. The old condition likewise. A twin that is alone stays warm |
| After a late T | It waited 30 s, for the compiler | The compiler shows in the processors, so that rule is gone |
| A twin that is alone on its machine loses | Its node was called slow, and it went back to storing | It races on, unless its host is so crowded that the node gives up its lanes |
| The load pauses | It went back to storing within 10 s | Such a twin stays for ten minutes |
| A twin that had only followed loses | It was blamed if it had been hot for 90 s | It is excused as cold |

`jvm.ProcessorLoad` reads the kernel's counts for the processors that the process may use. So many nodes on one machine see that they share it. A container's quota shows in the process's own share, and the greater of the two counts.
We did not use the disk's share of busy time: a bookie's syncs keep a slow disk busy without any race.

An overload used to be missed while twins raced. A spell holds one or two of a leader's reports, and we took the less busy twin of each spell, which read 80% when both were saturated. `Leeway` compares their means.

A leader's kept messages may now take up to 16 MB on a large heap. By arithmetic, 4 MB last about a second at 6M/s, and a twin may trail by 1.5 s.

**The default number of parts stays.** With one part for each pair, every machine computes once the twins stay. Twice as many parts would halve a leader's work, but each race would then take another leader's cache, and messages would be four times as many.

## Calling a warm twin

Where processors are short, twins only follow. [On the yardstick](racing.md#the-yardstick) a death then cost 2.6 to 4.6 s for 15 s, and we did not know why. Simulated machines can now seem busy, which showed three causes.

1. A leader that has stalled sends no reports, so its twin saw no slow spell, and waited for the failure detector.
2. A node that may only have stalled keeps its parts for 1.5 s. That holds for a dead one too, on every node that has only heard of the death.
3. The new leader then made its whole team start again. For that moment the home site no longer asked its shadow to stand by, so the shadow began to compute too, on cold caches.

The team knows first and best who is missing, since it is waiting for that part's message. So after 200 ms and three times its usual wait, a leader now opens a stream to that part's warm twin, and the request itself makes the twin join. No gossip is needed in either direction.
If over a quarter of the parts are missing, nobody is called. A team goes on without a new start when a warm twin takes a part over. A second tally stops waiting for the first one's entries as soon as the graph races.

These are simulated: three sites of five whole engines with warm twins, 45,000 records/s, and T's greatest age in seconds. It is about 1.0 when calm.

| Trouble | Before, two seeds | Now, three seeds at several stages of the change |
|---|--:|--:|
| A node is killed | 2.45, 2.45 | **1.05 to 1.25** |
| A node stands still for 1.4 s | 2.6, 2.85 | 1.05 to 2.15 |
| A node becomes seven times as slow | 1.35 to 1.75 | 1.25 to 2.15 |

The worse stalls hit a node that was also a lane's gateway. Its readers leave it after 550 ms, and only then does the team begin to wait. Slow nodes gain nothing that these runs can show.

## On the yardsticks

These are single runs of `bb78937b` on 32 quiet AMD EPYC cores, with `TMPDIR=/dev/shm bin/suite RUN --capacity 4.5M --depth sample --keep`, shortened to 110 and 100 s. The nodes logged their milestones, which `experiments/racing/late.py` lines up.
The build has the other changes of its day too, so no figure is the gain of one change. Every checked answer was right, and no batch was refused, not even in the cold start.

| Run | Median, p99, s | The cold start's worst delay, s | The trouble's onset | Afterwards | Busy cores |
|---|--:|--:|---|---|--:|
| `stragglers` at `cad49825`, [before](racing.md#the-yardstick) | 1.26; 3.27 | 13.5, with 1,243 refusals | 4.9 s | 2.6 to 4.6 s for 15 s after the death | 24.8 |
| `stragglers` | 0.77; **2.76** | 6.7 | 4.3 s, and over 2 s for 7 s | At most 1.6 s after the death | 21.2 |
| `crowded`, its first run | 1.15; **3.08** | 5.1 | 3.8 s, and over 2 s for 8 s | About 1.4 s, and once 2.4 | 27.8 |

**Both miss the goal of 2 s, mostly in the onset.** In `stragglers` that was our own fault. Twins woke 7 s into the cold start, and by our reading of the wakings its overload sent them to rest. Those at Oslo and Madrid came back at 71 s, so the slow node had no warm twin at 55 s.
We had removed the wait after a late T, trusting the processors' load, and so walked into [the same trap again](racing.md#the-yardstick). The first rest now lasts 10 s in place of 60, and still doubles. [A later run](#what-the-onset-waits-for) had warm twins in time.

In `crowded` the twins were warm. Six nodes slowed at once, and took 3 to 7 s to give up their roles. The worst epoch was tallied after 1.5 s and published after 3.2, while crawling nodes were shedding their roles. We did not find out why.
Its calm half minute had delays of 1.1 s, where the other run had 0.8. We never found what had doubled the cold start, nor which change has cured it.

An earlier pair of runs was void, since the host took 6 to 10 cores.

**What racing costs at the peak was not measured.** By the rule, and in `LeewayTest`, no race goes on beyond 85% of the processors, and no twin stays warm beside other leaders in an overload. Sites of two or three nodes never race unless a leader is slow.

## What the onset waits for

These are single runs as above, of 110 s, with the trouble from 55 s on. The build had the changes of the next section and `sooner-verdicts.patch`. `experiments/racing/onset.py FOLDER 54 65` lines the steps up.
A mistake in our command lost the suite's own table, so we have neither their p99 nor the recount's verdict. The delays are the worst of each second's batches.

| Run | Calm, s | The onset's worst, s | Seconds over 2 s in it | Later, at worst | The cold start's worst, s |
|---|--:|--:|--:|---|--:|
| `stragglers` | 0.8 | 5.2 | 6 | 2.0, and 2.3 at the death | 11.6 |
| `crowded` | 0.8 | 2.7 | 7 | 1.6 | 11.5 |

**Both still miss the goal, and we were wrong to expect that the twins were the reason.** In `stragglers` the warm twin joined after 0.6 s, and the next epochs were published within 1.0 s.
The slow node shed its roles after 1.7 s. But its lane's [handover](lane-handover.md) then took 3.0 s, since the successor first waits for the readers, and then for a node that stood still for up to 0.7 s at a time.
Meanwhile that site's acknowledgements took up to 4.4 s, and they needed 3 s more to recover. The cure is probably to fence a leader that is this slow. That leaves batches in doubt, and costs what a death does, so it was not tried.

In `crowded` twins joined after 1.0 to 1.9 s, and by then epochs began 1.1 s after their stamps. The processors were nearly full, so that backlog stayed for five seconds. It was gone within three once stamps had become coarse, which they did only 5 s into the trouble.

The patch judges a badly crawling machine by two pulses of 250 ms, and gossips each verdict at once. Verdicts still came after 1.7 s, and after 3.3 to 5.9 s in `crowded`, where they had taken 3 to 7. So it showed no gain worth more verdicts at the real size, and is not in the product.

The cold starts were twice as slow as in the runs above, and nearly as slow as those [before](racing.md#the-yardstick). We did not find the cause, nor any cure for the one at the real size.

## Shadows that get in the way

[The worst ten seconds at 6M/s](where-time-goes.md#with-steady-twins-reads-ahead-of-the-epochs-and-lanes-that-stay) came just after a machine had loaded a shadow's graph, while its twin was slow. That run's logs were gone, so we read the rules, and reproduced these in the simulation.
On 40 overloaded machines, 23 verdicts of slowness came with 79 loads in under three minutes. In most of them the loser had indeed taken about twice as long for a record as its twin.

| What happened | Now |
|---|---|
| A slow node gave its shadow away too, and took it back a minute later. Each was a load, though T waits for no shadow that stands by | A node that has only lost a race keeps it. One that crawls keeps it while the other machine has a home part whose twin is slow or down. It still moves once its replica is not ready, or its node stops |
| **A shadow that woke counted as a leader when the cache was shared out,** until 5 s after it was ready. In the test the home part lost over a quarter of its memory | It has a follower's cache whenever its home site counts for it |
| Its replay took all threads, and so left the home part's passes without helpers | It takes half of them, as rewrites do |
| A twin whose node shed its roles went back to storing, and returned cold | If it has its machine to itself, it follows in memory |

`SparedShadowTest` and `ParallelApplyTest` hold these. **Their gain was not timed,** since it needs caches on real disks. The price is that a shadow may take up to twice as long to wake after a death.
We did not put that waking off altogether: a shadow site whose team lacks a part copies whole changes, and could not stand in for its home.

## The length of an epoch

Stamps were always [coarse](larger-epochs.md) from 16 parts on, and otherwise only once T was 2.5 s old. They now become coarse while the median leader of any site is busy for over 60% of its time. That follows many parts, crowded hosts and cold caches alike.
The rule has no lower threshold for ending. If coarse stamps bring a team under 60%, they end after 10 s, and may begin again. A lower threshold would have kept them for ever after each cold start, at 250 ms more for every answer. Its gain was not measured.

`bin/jmh dev.tercet.benchmarks.EpochCost` counts what is sent in 500 ms with 5,000 records, on a young graph whose shadows compute.

| Nodes; parts | 50; 10 | 300; 30 | 1,000; 100, by arithmetic |
|---|--:|--:|--:|
| Letters between parts | 3,850 | 38,477 | About 430,000 |
| The same for each node | 77 | 128 | About 430 |
| All messages; MB | 9,329; 3.5 | 63,713; 19.1 | |

An idle team of 30 parts now fills two epochs in that time, so it sends twice the letters that it did. **Letters still grow with the square of the parts.** The run with 1,000 nodes was stopped after 13 minutes without a result.

## Reasoned, and not built

| Option | Why not |
|---|---|
| Work a backlog off in fewer, larger rounds | A warm epoch's fixed price is 11 ms of own work and 21 ms of rounds, which is a fifth of the team's time at 6M/s. Joining two epochs saves half of that. But each epoch needs its own credits and changes, and [tagging them lost before](../experiments/tagged-passes/README.md) |
| Steps of one second | They save the same tenth, use up all of the 2 s by which a stamp may be wrong, and alone put the p99 over the goal |
| Begin the next epoch while the credits' round is under way | It hides at most the 10 to 18% that a saturated leader spends in crediting and logging. A log that is ahead of its credits would need new rules for samples and for streams that reconnect |
| Bundle letters by machine | A machine of a large site has one sender and one receiver, so [a bundle would hold one letter](racing.md#parts-and-messages) |

## A dispute that cannot end

If twins' messages differed, every replica had used the first, so all logs could match and be wrong. `end-dispute` compared them, and ended the dispute. The same held for credits that came twice, and for a sample that differed from the copied log.
One rule now covers all three: a node that sees two results of one epoch records that beside T (`cluster.Spoilage`), and only a restore helps. `TwoResultsTest` holds it through a restart of all nodes.
It also bars the way back when only the second, unused result was wrong, since nobody can tell. If the only node that saw the difference dies before its write, which takes a round trip or two, the finding is lost.

## What stands in the way

- [Where the time goes](where-time-goes.md) has the runs at the real size. Nothing on this page was measured there with the new rules.
- A slow node that is also a gateway, a bookie or a speaker delays T until it has shed those roles, which takes seconds.
- A cold twin still needs its cache filled, and sits out meanwhile.
- Both twins rewrite the same shard at the same time, so a race does not hide that. One such part at Madrid took twice as long as its neighbours.
