# Racing twins

**Problem.** A team goes at the pace of its slowest leader. On [the yardstick](stragglers.md), one node of 24 at a seventh of its speed gave `3cb1708c` a p99 of 17 to 27 s, with thousands of refusals.
At [the real size](where-time-goes.md), crowded hosts all but stopped it. A handover cannot cure that, because it must first notice the trouble, then wake a twin, and then trust a cold cache.

**The limit** is the calm cluster's own delay, which is about 0.9 s on the yardstick. A part has two replicas at its home, and messages follow from the lanes alone. So if both compute, one machine's trouble need not show at all.
The price is twice the processor time and twice the cache.

## What is built

This page has the first design. [Twins now go by their machines' processors](steady-twins.md), and are called when their leader is overdue.

A part's second replica at its duty's home is in one of three states, and chooses by itself from gossip (`closing.Race`).

| State | When | It hides |
|---|---|---|
| It races all the time | The site has four nodes or more, the duty has work, and the team's median leader works for under 35% of its time. If the race would take cache that another leader needs, the limit is 15% | Crawling, stalls and deaths, at once |
| It is warm: it follows in memory | The same sites, if the team is busy for under 80% of its time | A death, once that is noticed. It joins a slow leader after about 0.8 s |
| It only stores | Smaller sites, idle duties and overloads | It wakes after 1.6 s of a slow leader, and then races |

A leader is slow if it works for over 40% of its time and twice as long as the team's median, or if its node [crawls](slow-machines.md). Racing and warmth both end when the team is busy for over 93% of 5 s while its median leader works for over 45%.
Neither begins until the load has lasted 3 s, or 30 s if T has been late. After an overload they stay off for a minute, and longer each time. A team that is saturated while most of its leaders only wait goes on racing, since it has stragglers.

- **Leaders come and go without a new start.** A leader listens to whichever nodes say that they lead the other parts, and takes the first copy of each message. It starts again only if some part has lost all its leaders.
- **Only a whole part can cause a rewind.** Every leader of it must have asked for messages that are gone. A leader keeps its messages for 3 s and within 4 MB, and always the last two rounds.
- **A twin that is 1.5 s behind sits out,** and copies the other's changes. It tries again after 1 to 4 s, since only computing warms its cache.
- **Second copies are compared** (`Referee`). Equal bytes cost one comparison. Otherwise credits are compared by their sums, and other messages without their stored dates, which may have faded differently. A difference opens a dispute.
- **The race is the judge of a slow machine.** A node that loses three spells by a factor of two gives its work away. That replaced a guessed factor for cold caches, the comparison with the other site, and three rules about who may take over. `Slowness` has under half of its lines left.

Each twin may lack a message that only the other has, if two team mates start again at the same moment. Neither would get its rewind. So the second also sits out once it has waited 3 s for a round. `RaceTest.twinsThatEachLackAnotherMessageDoNotWaitForEachOther` stages that, and the team stands still without the rule.

## The yardstick

These are single runs of `TMPDIR=/dev/shm bin/suite stragglers --capacity 4.5M --depth sample`, shortened to 106 or 120 s, on 32 AMD EPYC cores. Every checked answer was right. The later builds also have the other changes of their day, so a row is not the gain of one change.

| Build | Twins | Median, p99, s | Refusals after the warm-up | Busy cores |
|---|---|--:|--:|--:|
| `3cb1708c`, from [its own page](stragglers.md#is-it-valid) | Hand over after 6 s | 1.2 to 6.0; 17 to 27 | 11,425 or more | |
| The first version | Race whenever the team is under 70% busy | 1.86; 4.63 | 0 | 26.1 |
| `5308ae04` | Store, and wake for a slow leader | 1.63; 4.91 | 0 | 23.4 |
| The same with `-Dwarm=true` | Warm | Void | | |
| `e37a00e0` | Warm, but resting when the trouble began | 1.04; 4.02 | 0 | 24.5 |
| `cad49825` | Warm | 1.26; **3.27** | 0 | 24.8 |

**Racing all the time lost here.** In the first version the delay had fallen to 1.2 s when the races began, and then rose to 5.7 s before any host was troubled. They ended, came back after their rest, and did the same again.
The 24 nodes already keep 23 of the 32 cores busy, and their caches are too small for two leaders. We first blamed the caches. But a node that later led two parts took only 1.2 times as long for each, so it was probably the processors. We did not separate the two.
The rule for starting is therefore a prediction from the median leader's own work, and no longer a trial.

**Waking on demand is too late.** In `5308ae04` calm seconds had delays of 0.9 s. The slow node's onset took them to 6.3 s, and the death to 3.0 s. A waking took 1.1 to 1.7 s of that.

**Warm twins cost no delay.** The void run had 0.9 s in its calm half minute too. Then its host took 5.3 cores on average, and the cluster fell to a quarter of its load. So nothing here helps when the whole machine is short.

**But they must wait for a cold start to end.** Cold lanes and gateways hold a sudden load up, so the team seems to have time to spare. At `e37a00e0` twins joined 17 times in the first 15 s.
By our reading of the counters, the overload that followed sent them to rest for a minute, and 21 replicas then woke in the midst of the trouble. Hence the wait of 30 s after a late T. That run also named one healthy node as slow.
We also blamed the twins for that start's delay of 14.5 s, against 7.7 s at `5308ae04`. **That was wrong, or not all:** `cad49825` had 13.5 s and 1,243 refusals with no race and no waking. The cause is not known.

**The goal of 2 s is still missed.** At `cad49825` calm seconds had 0.9 s, and the twins' waking raised that to 2.4 s once. The slow node's onset reached 4.9 s, and was over after 6 s.
After the death the delay stayed between 2.6 and 4.6 s for 15 s, while 13 more replicas woke. We do not know why they did, nor how much of the onset is the slow node's lane and tallies. A run with the milestones' log would tell.

**At the peak the default does not race.** `settled` on two nodes a site had no race and no waking at `5308ae04`, so there it costs only the kept messages. That was not repeated with the shorter spells.

In `StragglersTest`, which has idle processors, twins race all the time. Its p99 fell from between 3.5 and 9.8 s to 2.4 s by racing alone, and to between 1.1 and 1.8 s once tallies, lanes and gateways had left the slow node too.

## Lookups that run ahead

The rival looks the next epoch's records up in the shards' files while a leader waits for its team. Files never change, so nothing has to be undone. [It is a patch](../experiments/racing/README.md).
**It lost.** The peak of `bin/suite settled --capacity 4M --seconds 85` was 2.96M/s without it and 2.59 with it, in one run each. A record cost 9.2 and 10.3 µs, since the patch unpacks and sorts twice, and the processors were full. It might gain where they are idle, which was not tried.
It cannot help the yardstick, by reasoning: the slow leader never waits, and a team that keeps up has no next epoch yet. Its other half, a twin that warms up before it takes over, is in the product.

## Bugs on the way

- **A twin could not become ready while the shadow site was ahead.** It copied from the slow leader, so it trailed the other site just as far, and counted as catching up. It is now ready to race once it is as far as its twin.
- **The same held at a shadow site.** A follower there now leaves a leader whose node is slow.
- **Spells of 350 ms often held no report.** Such a spell looked like a leader that kept pace, and cleared the evidence. So did a spell in which the slow leader waited for a lane on its own machine.
- **A very slow leader showed no speed,** because it sat out nearly all the time. A spell now counts as lost if it gains no ground even by copying.

## Parts and messages

A site of 16 nodes or more now has one part for each pair of nodes by default, where it had two for each node. Each machine then has one replica of its home duty, so a race takes no other leader's cache.
A site of 5 to 15 has one for each node, so that all of them compute at its peak. Smaller ones keep two for each. A duty may have 256 parts. The largest that we ran to an exact count was 130, on four simulated nodes. With 256 that had not ended after 12 minutes.

`EpochCost 300` with the new default of 30 parts counts 17,400 letters an epoch, where 60 parts had 70,800. Its shadows compute and its twins do not race. If they race and the shadows stand by, there are twice as many by arithmetic, or about 120 for each machine.

**Letters are not bundled by machine.** With this default a machine has one sender and one receiver of a duty, so a bundle would hold one letter. At 5 to 15 nodes it would save half of the letters of a race. It would also tie two receivers' streams together, and one of them may be catching up.
Letters still grow with the square of the machines: at 1,000 each would get about 400 an epoch. Only a relay in two hops would change that, and it would put a third machine on every message's path.

## What stands in the way

- Twins at a site of two or three nodes wake only for a slow leader, so its onset still costs a few seconds there.
- A pair whose two machines both crawl still holds its team up. Nothing moves a replica for that.
- The thresholds were chosen from five runs. What warm twins cost at the peak was not measured, and neither was a race on real disks.
- Until format 11 is finalized nobody races, and so a slow node keeps its graphs.
