# Lanes that move rarely, and without a pause

**Problem.** At [the real size](where-time-goes.md#with-fewer-rounds-deeper-reads-and-steadier-roles), 2M records/s had a p99 of 4.4 s, and acknowledgements alone one of 2.5 s. No machine had failed.

## What the slowest epochs waited for

These figures come from that run's milestones and the producers' histories: 515 s with 13,000 seals, on 120 machines. A seal's lateness is counted from its lane's median.

| A seal that came | Seals | Late by: median, 90%, 99%, ms |
|---|--:|--:|
| At a calm time | 12,017 | 0, 11, 96 |
| From a leader that had just lost a race of its graph | 139 | -7, 7, 48 |
| From a leader whose threads woke over 2 ms late | 20 | 33, 54, 72 |
| As its log moved to other bookies | 696 | 2, 172, 538 |

- **Lanes moved for nothing.** Of 19 moves, 14 followed a lost race. That verdict is about a graph's cache and disk, and those leaders' seals were as prompt as any. The other five saved about 33 ms an epoch.
- **Each move cost about 3 s.** The lane sealed nothing for 0.7 to 1.8 s. Its readers then needed up to 1.6 s more, where the way takes 95 ms. A gateway heard of the new leader only with its site's next broadcast, looked up from its stream after 750 ms, and then had to connect.
- **Admission spread that to every site.** About two seconds after one lane's pause, all lanes held their batches, for 3 to 7 s. Nearly all acknowledgements of over 2 s lie in the four such spells of the 200 s at 2M/s. The 151 refusals were at the site of a lane's new leader, in the last of them.
- **Logs moved by a mistake of arithmetic.** A writer chose the partner's node by its own position in the list of *fit* nodes there. That list changed every few seconds, so almost every roll went to another machine, over a cold connection.

We had expected slow bookies and gateways to matter. They hardly did. From the last seal to a team's start took 95 ms at the median and 226 ms at the 99th percentile, and about the same just after a gateway had changed.

## A role moves only if that gains

| Role | Leaves a machine |
|---|---|
| A lane, a gateway, the site's speaker | If it stops, or its threads wake 2 ms late. A lost race counts only as the second witness at a site of two nodes |
| A bookie | The same; or if its node is slow in any way, and has alone cost the log half a second, which is what the move may cost |

The partner's node is now chosen from the site's whole list. A healthy log also rolls between two seals, since the switch sends again whatever is in flight. That by itself gained nothing that we could find in the logs.

## The handover

**The limit.** A new writer needs a round trip to the partner for its first seal, like any seal. Seals come every 250 or 500 ms, so a handover that fits between two of them need cost T nothing.

| Option | Pause, from Singapore | |
|---|---|---|
| Fence the old leader, as after a death | Two trips to the registry and two to the partner, and the readers' search | It was the only way |
| Claim first, and fence afterwards | One trip less | Still 600 ms. Not built |
| List the new ledger first, then fence, and open it from the tail | One trip to the partner | **Unsafe.** The opening ends the old ledger. If the successor dies before it has copied the tail, acknowledged entries are gone |
| **List it first, and ask the old leader where it ends** | None | Chosen. To the log it is the move that it makes every 30 s, so the takeover needs no new case |

1. The successor gossips that it is taking over, and the readers connect to it. It takes the receipts' log, without which the old leader goes on for 5 s.
2. It reserves a ledger, and lists it beside the present one under a new term (`log.Succession`). The old leader can still append, but no longer move.
3. It asks the old leader, which stops just after its next seal, waits until all is confirmed, ends its feed and names its last entry.
4. The successor opens its ledger from there. The readers' requests arrive before its first seal is confirmed.

No batch is left in doubt. If a step fails, the successor fences both ledgers as before. The old leader must have *nothing* in flight: a takeover serves counted epochs from the old ledger while it searches, so that must not hold entries beyond its end which the new one lacks.
The rule that a lane stays for 30 s after a move is gone.

## After a death

A takeover is gossiped from its start too. News of lanes and of deaths is broadcast at once, and a reader of a lane looks for a successor every 100 ms once a seal is overdue. So it waits at the successor, and the first seal needs only the way there.
[Looking more often had gained nothing before](failover.md#what-was-tried), because there was nothing to see until the takeover had ended. The new ledger's bookies are dialled while the registry creates it.

## Measured

`bin/jmh dev.tercet.benchmarks.FailoverTrial stop 4 e-4` has four nodes at each site, in virtual time, so connections cost nothing there. Each cell is one run: the oldest T and the slowest acknowledgement, in seconds.

| The lane's leader | In Madrid: before | After | In Oregon: before | After | In Singapore: before | After |
|---|--:|--:|--:|--:|--:|--:|
| Runs on | 0.9 | 0.9 | 0.9 | 0.9 | 1.0 | 1.0 |
| Stops in order | 1.7, 0.4 | **1.0, 0.2** | 1.9, 1.2 | **0.9, 0.4** | 2.2, 1.3 | **1.0, 0.5** |
| Is killed | 2.1, 0.8 | 2.2, 0.8 | 2.2, 1.1 | 2.3, 1.1 | 2.6, 1.3 | 2.2, 1.2 |
| Loses power | 2.4, 1.3 | 2.6, 1.2 | 2.5, 1.6 | 2.4, 1.5 | 2.9, 1.6 | 2.6, 1.7 |

Before is `af4f4d58`, and after is the handover's own commit. **The handover is free, but a death costs about what it did.** What was changed for it should show only with cold connections, and where broadcasts are 500 ms apart, and this trial has neither.

On real processes, `experiments/failover/deaths.py` had three sites of four nodes on 32 cores, three times each in turn. A mistake in its command left the cluster without load. The takeover after a kill in Oregon took 1,000 to 1,006 ms before, and 815 to 823 ms after.
One run of nine nodes on four cores had 5,000 records/s. No seal was late through a handover in Singapore, and the p99 stayed at 1.5 s. A leader that fell silent made T 2.8 s old, and the p99 4.4 s. Its takeover began only after the full silence of 1.5 s, and the driver's own batches at that node waited for over 4 s.

**A first version waited for a successor that had died.** The leader went on for its 5 s without the receipts' log, and then paused for 2 s more, as a deposed one does. Now it takes its own lane over again as soon as gossip shows no successor.
A handover also falls back on fencing if the old leader saves its document between the claim and the question. By arithmetic that is one in twenty.

## Publishing, and a question

The table of the real size gave publishing 320 ms where 180 are needed. **That was a mistake of the measure.** It began with each part's first tally at any site, while T waits for the one at home.
From the last of those, publishing took 165 ms if that was in Madrid, where the write needs 90, and 235 ms from Singapore, where 178 are needed. The 99th percentile was 470 ms.

The publisher now wakes on the news, where it polled every 20 ms. Speakers of large sites keep a connection to each other site's deputy, since T stood still for 0.35 to 1.1 s whenever Madrid's speaker changed. Neither was timed by itself.

A question took 105 to 280 ms, which is its site's round trip to Madrid and the quorum's 90 ms. But it sees every write that *reached* the leader before it, so it adds only its way back to a record's delay. These were compared by reasoning, and none was built.

| Option | Would gain | Why not |
|---|---|---|
| Every site confirms each T, and questions are answered locally under a lease | The whole 200 ms of a question, and nothing for a record: news and confirmation take 250 ms | T would rest on clocks, and a silent site would hold it for a lease |
| A register of our own at each site, read by majority | Up to 100 ms of a question, and about 80 of a record | A second store of T, with its own old disks, retirements and disputes |
| Several writes of T in flight | About 15 ms | A write that follows a failed one could succeed on a rival's version, and lower T |

## The thread of the tasks

At the real size this one thread took 0.30 cores on every node, 0.19 between two loads, and 0.5 on a speaker. All the work on records took 0.19. Every letter and seal passes through it.
In a profile of 120 simulated nodes, a fifth of the protocol's time was each node's review of the cluster's health, ten times a second, on reports that change twice a second. A node without a lane now reviews after 4 ms for each node, and at once on news of a lane.

That share fell from 19% to 12%, in one profile each. [A patch](../experiments/ticket-keeper/README.md) should take 3 more. Reading and writing gossip is 18%, and the feeds' readers 11%. The real thread is over ten times as costly as the simulated one, so these shares are only a guide, and the gain on real nodes is not measured.

**Gossip still grows with the square of the nodes.** A node needs fresh reports of its duty's two sites, which are two fifths of the cluster. Only digests would end that, for elections, routes and admission each.

Ten lanes' leaders took 0.46M records/s each, for 0.10 cores more of that thread and 15 MB/s. If that is linear, a lane is full at about 3M/s, so `tercet plan` asks for one for every 2M/s. The number is still fixed at the founding, since producers' sequences and Kafka's partitions are divided by it.

## Acknowledgements that pause with no fault

In a later run at the real size, Oslo's driver saw an acknowledgement of over 0.7 s in 14 of 48 spans of five seconds, and in 5 of 132 once one of its lanes had another leader. The logs were gone, so we read the write path for waits that depend on the leader. **We found two, and cannot say that either was that run's.**

| Suspect | What we found |
|---|---|
| **A bookie that stalls now and then** | It was never left for good. The leader's position chooses all three bookies, so this fits a change of leader best. See below |
| **The link is measured again under load** | It was, every 11 s or more. See below |
| Admission | It holds batches from [0.7 s into a pause of T](pauses-and-admission.md), so a wait of 0.7 s needs a pause of 1.4 s. That would hit every site, under any leader. Not changed |
| A ledger's roll | The registry's trips run beside the old ledger, and the switch costs one round trip. Local runs of 100 s logged no slow batch after their first ten seconds |
| Weighing a batch | It may wait a second for the tallies, but only if many edges link two busy subscribers. Among 900M they should not |
| A bookie's checkpoint, the driver, the upload | Not examined |

**A bookie that stalls.** A partner's was left only after 1.5 s, or if its node was slow at counting too. One at home was left after 0.5 s, and chosen again at the first roll after 20 s. On 40 crowded machines, several logs went back and forth between two partners in that way.
`StallsTest` stalls one bookie for about a second every 15 s, in virtual time. These are the last twelve such spans.

| The bookie | Spans with a slow confirmation, before | After |
|---|--:|--:|
| The writer's own, or its spare | 4, of about 0.8 s | 0 |
| The partner's | 12, of 1.0 to 1.2 s | 0 |

A log now shuns the node that has twice cost it half a second by itself (`log.Stalls`). The trap is a lossy link, behind which every partner stalls, and each move begins on a cold tunnel.

| Rule | Moves of a log behind such a link, by reasoning |
|---|---|
| Shun every node that stalls, for five minutes | Through all the nodes of the site, again and again |
| Shun one at a time, for five minutes | Two in five minutes, which is one every 15 s among ten lanes |
| **Shun one until another takes its place, which takes two calm minutes first** | One. A test shows that |

A site of two nodes shuns neither, since a ledger would lose its spare. A second sick machine among a log's bookies is left only as before.

**The link's measure.** A batch of over 192 kB needs [proof that the link is wide enough](bugs/uplink-that-has-just-narrowed.md), which at 5 bytes a record begins near 4M records/s in the whole cluster. The lane kept only its best proof, and ignored those of under half as much.
So ten seconds after a burst it knew nothing, though it had just confirmed a hundred batches, and the next one waited for filler to cross. That costs one round trip on a warm connection, and several on a cold one. The weaker proofs are now kept too.
`experiments/failover/large_batches.py` sent eight batches of 50,000 records a second to six nodes on four cores, for 100 s, once before and once after. The link was measured again four times before, and never after. None of those four took 0.5 s, so this alone does not explain a second.

**So that the next run tells,** a node logs the stages of any batch that took over 0.5 s (`ingest.SlowBatches`). A slow acknowledgement with no such line was spent in the driver or on the way.

## What stands in the way

- About one epoch in twelve waits 80 to 430 ms for a passing stall of some lane's leader or bookie. Confirming on one of the two local copies would hide a third of those machines. It would also leave acknowledged entries on two disks, and a takeover would have to hear both local bookies or the partner.
- A takeover after a death still takes two trips to the registry and two to the partner. So does the move of a log whose bookie has died.
- On ten nodes at 2.2M records/s, one run each, the p99 through a lane leader's death was 2.8 s in Oslo and Madrid, with no refusal. It was **3.9 s when Singapore's voter fell silent,** against a goal of 3. We have not traced that run.
- A new leader's admission begins from a guess, and its connections from small windows.
