# Large batches that came together ran a duty out of heap

**Found by** stopping one site, and sending 16 batches of a million new edges to the other two at once. Eleven were stamped into one epoch.
When the site came back, nodes with a heap of 512 MB died at both of the duty's sites, and again after their restarts.

**Cause.** Admission limited a lane's rate and its backlog, but not what went into one epoch. In the first seconds of an outage it does not even limit the rate.

**Fix.** A lane stamps [only so many records](../bounded-heap.md#an-epochs-records) into an epoch, and further batches wait for the next. `EpochLimitTest` fails without the change.
That limit was still too high for many lanes together, so it now follows from the smallest heap.
