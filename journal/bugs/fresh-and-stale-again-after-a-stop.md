# After a loss of power everywhere, T is fresh and then stale again

T had caught up after a loss of power, and was then up to 15.9 s old for 3 s. A later check saw it again, with 15.4 s. Nothing was lost or wrong.

**Found by** the check of the promises, on real processes whose cores were saturated. The simulated runtime shows the same course when counting is slow.

**Cause.** The lanes take batches as soon as they have started, while the replicas are still counting what came before the stop. Each took 10,000 records or more, since its producers had kept many.
When the older records are done, T leaps over the stop to the moment of the start, and cold nodes count the new ones in uneven steps. If T is just under 15 s old at one of those steps, it is stale again before the next.

**Partly fixed.** While T is working its way over a stop and is 10 s old or more, a lane holds only what it has measured that it can count, or else 1,000 records, and takes one more batch every 5 s. So T has little to stand on after its leap.
That was a rule of its own at first. Now [every lane begins so](../seen-counted.md).
On the simulated runtime, twelve recoveries of different lengths were flooded with small batches. T had become stale again in two, and now does in none. It is also fresh up to 9 s sooner.

**Still open.** Each lane must acknowledge a batch within every 15 s, and T stands while that batch is counted. Whatever that takes, some length of the recovery makes T just fresh at that moment.
So the trickle makes the relapse rarer and shorter, but it can still last as long as one step of T, which is seconds with very large batches.
Only holding T back until it can stay fresh would end it. That was not built, since answers would only be older for longer.

**Test.** `LeastBacklogTest.theWatermarkStaysFreshOnceItHasPassedAStop`. `FreshAfterAStopTest`, whose one batch takes 11 s to count, is expected to fail.

**Cost.** While T is late after a node's start or stall, batches can be held back and refused from 1,000 records in a lane on, instead of 10,000 or more, until T is under 10 s old.
A lane's producers share the trickle. In one run on real processes, four of six waited for 17 to 18 s after a start, against 11 s before, though every site acknowledged within 12 s.
