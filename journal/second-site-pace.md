# Slowing the lanes for a second site

**Problem.** Admission goes by T, and T needs only the faster site of each duty. So [a site with slower disks](bugs/slow-recovery-beyond-memory.md), or [a new one behind a narrow link](bugs/moves-with-nothing-left.md), can lose ground for ever while T is fresh.
No edge is at risk, since the lanes keep whatever is not at two sites. But they grow until the disks are full, and then admit just what the slow site stores, so it never catches up.

## The limit

A site that stores a share *s* of the load and is *L* behind has *L / s* of work to do. If the lanes admit a share *c* of what it stores, it needs *L / s / (1 - c)* to catch up.
In `aSiteWithSlowerDisksKeepsUp`, *s* is about an eighth, and the site stands still for its first 40 s. That is five minutes of work even if nothing is admitted, so only a brake that comes on within seconds could meet the test's six minutes. Within seconds, such a site cannot be told from one that pauses, or whose move has a hitch.

| Option | Verdict |
|---|---|
| [Brake after 20 s, by the site's speed against the clock](../experiments/stragglers/README.md) | Built earlier. It missed both tests, and held all ingest to a thirty-second for minutes. It judged the site's speed on epochs that had the old load |
| Limit each lane's records above the slow site, as they are limited above T | Not built. The site would stay at a constant distance, and so never be current. With a distance of seconds, every slow spell at any site would refuse batches |
| Brake as the lanes' buffers near their limit, as FoundationDB does with its queues | Not built. The limit is the disks while T is fresh, which can be days |
| **After a loss of 15 minutes, admit two records for every three that the site stores** | Built |

## What was built

`SecondSitePace` goes by the archived epoch, which the registry already has. One slow twin does not hold that back, and so sets no pace.
It counts records and not time, so it needs no estimate of the site's speed. A site that stands still loses nothing by this count, and five minutes without progress end the brake, since refusals cannot move it. A lane always takes one batch in 5 s.

The 15 minutes are a judgement. A site that stores three quarters of the load gets through a busy hour without a refusal, and an operator has that long to mend a disk.

**Measured only on a model of the site,** in `SecondSitePaceTest`. At a tenth, a half and nine tenths of the load, the site catches up within four times its work, and the lanes meanwhile keep 60% to 70% of its rate.

**A whole simulated cluster** was run once with the times cut to a fifteenth, and one site's writes four times as slow. The brake came on at a loss of 60 s, as it should. But the site was 95 s behind by then, which showed a hole: a look at which the site had not moved counted for nothing, while its next step counted in full.
A site that stored in lurches, as one does between rewrites, thus never lost ground. In the model it was 90 minutes behind after three hours, with no brake. Pauses of under five minutes now count. That run did not show the catching up, since the other sites became overloaded too.

**What is left.** [A move that has yet to complete some part](bugs/moves-with-nothing-left.md) holds the archived epoch still, and so gets no brake. Both bugs' tests still fail, by the limit above. A site that stays too slow falls behind again as soon as the brake is off, so it is current only now and then.

At first each leader counted the 15 minutes for itself. At the real size lanes changed leaders every few minutes, so the brake would never have come on. Every node of a site now counts, from gossip, and only one that restarts begins again.
