# What an overload, a restart and a site's return cost

Unless a row says otherwise, figures are of `carrier` at 2M records/s on [twenty machines of four cores](../experiments/machines/README.md), and each is one run. Every node's metrics were read every 2 s.
The hosts were shared, and so were the caps on the links, with up to two other clusters. One machine often needed three times as long as its neighbour for the same work.
[Performance](past-runs.md#faults-and-overload) has the final figures.

## A site's return flooded its links

Singapore was cut off for 100 s. After the heal, traffic between sites rose from 19 MB/s to 400, of which about 110 reached Singapore. T was fresh after 7 s, but then 13 s old again,
and for as long as we watched, 70 s, every site refused although leaders were idle for 60% of the time.

Only moves were held to a share of a link. A replica that was *merely behind* pulled as fast as it could, and each of some hundred streams may have 32 MB in flight. Live feeds fell silent behind those, healthy links were
reported slow, and the copies went round through other sites. Each change of route threw away what was in flight.

**The rule is now about the epochs, and not about the reader: whatever T does not wait for crosses a link in bursts** (`CopyThrottle.isLeftBehind`). That removed a flag from the protocol. It took three attempts.

| "Left behind" means | Result |
|---|---|
| 3 s behind T | No better, with 400 MB/s and T 17 s old. T is still frozen in the first seconds, which were enough to fill every queue |
| Also 6 s behind every part's best tally, and for lanes too | At most 230 MB/s, and T at most 4.6 s old. One other site refused 316 attempts, 70 s after the heal |
| The source checks it as well, since a site that has just returned does not know yet | In `ReturningSiteTest`, T's worst age after it was fresh fell from 16 s to 1.2 s. With no throttle it is 20 s |

Wide links needed one more rule. When Virginia returned after ten minutes, it copied 100 to 180 MB/s, the sites that served it were short of processors, and every site refused from 44 s on. Such copies now give way to a late T, as moves do.

The price is that redundancy takes longer: after that cut of 90 s, about two minutes. Copies that go through a third site still waste several times their size.

## After a restart, admission fed the backlog

With every process killed and started again, T was fresh after 61 s. The JVMs took 8 s to start, and replaying the change logs took until 25 s. Two things could be mended.

- The lanes let in 2.5M records/s from 16 s on, which cold leaders then had to count before T could be fresh. A node that has been away now [takes only a trickle](admission.md#the-controller) until T has caught up.
- Credits were only in memory, so every team rewound 13 s, to the archived epoch. Under load they now go to disk after 3 s.

With both, T was fresh after 39 s. That run had a third less in its logs, so not all of the gain is theirs. The producers' backlog is refused for longer, and then comes in while T is fresh.

## An overload

Offered 7M/s, the cluster took 5.4M/s, in swings between 2.8 and 7.3. Feeds changed their route 50 times a second, and the busiest leaders were idle for a quarter of the time.

- **Room came in lumps,** whenever T moved, and made a few huge epochs. A site that finished one a moment sooner seemed seconds ahead, and all tallies turned to it. Lanes now keep [a pace](admission.md#the-rule).
  A reader stays with a site while that has epochs for it, and returns to a nearer one only once that has kept up for 5 s.
- **T follows the faster of a duty's two sites,** so admission does too. The slower one then falls 7.5 s behind, and begins to copy. In one run, with copies not yet throttled, intake then fell from 4.8M/s to about 2, with 84 starts of leaders in 35 s.

We tried to stop that by letting an overloaded lane wait for both sites. One cluster was offered 8M/s, and changed its rules every 30 s. No leader started again under any of them.

| Rules | Taken, M/s | Oldest T | Changes of route a second | Bytes a record between sites |
|---|--:|--:|--:|--:|
| A pace, and waiting for both sites | 3.2 | 3.1 s | 9 | 16 |
| Also, readers stay with a site that trails by up to 4 s | 3.6, and later 3.4 | 5.8 s | 7, and later 20 | 15, and later 17 |
| As before | 4.3 | 4.5 s | 56 | 19 |

**Waiting for both sites lost, and was taken out.** It is calm, but it holds the whole cluster to its slowest site. In a later run that was Oslo, at about 1M/s, while the duty's other site was idle for half of the time.
So a slow site still falls behind in a lasting overload, and its leaders start again. **We could not show that the pace makes real machines faster,** since they varied more than any gain.
A lane's new leader in an overload starts from one batch, and one site took almost nothing for 16 s that way. Letting it count on half of the lanes' mean speed helped a little, but T then reached 15.5 s
when counting suddenly became twelve times slower in `AdmissionTest`, so that was not kept either.
In the simulated cluster of `AdmissionTest`, it gives every epoch 20 to 29 batches where 25 can be counted.

## An outage during an overload

A lane that was overloaded when T stopped now admits no more than its measured rate, where it took twice that. It is not enough: T says nothing about capacity while it is frozen, and a duty that has lost one of its sites may be slower than before.
So a retirement [still took 74 s](past-runs.md#faults-and-overload). Lanes could measure against the graphs' progress instead, which goes on during an outage. That was not built.

## A machine's death is no faster

T became 5.4 s old in one run, and 7.1 s in another. In the second, 0.3 s were T's usual age, 1.8 s went to noticing the silence, 2.0 s to the lane's takeover, and 3 s passed before T had moved again. [Failover](failover.md) says what remains to be tried.
