# After a loss of power everywhere, T is fresh and then stale again

T had caught up after a loss of power, and was then up to 15.9 s old for 3 s. A later check saw it again, with 15.4 s. Nothing was lost or wrong.

**Found by** the check of the promises, on real processes whose cores were saturated. That run's logs were not kept. The simulated runtime shows the same course when counting is slow: T is 34 s old, then 13, then 18, and only then stays fresh.

**Cause.** The lanes take batches as soon as they have started, while the replicas are still counting what came before the stop. When that is done, T leaps over the stop to the moment of the start, which may be just under 15 s ago.
There it stands while the first new batches are counted.

**Still open.** Two cures were weighed, and neither was built. If lanes took nothing until the older records were counted, a long recovery would break the promise that each lane goes on acknowledging.
If the leap were held back until T could stay fresh, answers would only be older for longer.

**Test.** `FreshAfterAStopTest`, which is expected to fail.
