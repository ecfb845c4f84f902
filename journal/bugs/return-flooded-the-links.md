# A site's return made every site refuse batches

**Found** on separate machines at 2M records/s. After a cut of 100 s, T became late a second time, healthy links were reported slow, and all five sites refused batches.

**Cause.** Only moves were held to a share of a link. The returning site's replicas pulled what they had missed as fast as they could, and live feeds queued behind that.

**Fix.** Any epochs that T does not wait for cross a link in bursts. [Capacity](../capacity.md#a-sites-return-flooded-its-links) has the measurements.
In `ReturningSiteTest`, T is fresh 3.3 s after the heal, and stays so. Without the rule it took 21 s, and then became 20 s old again.
