# A loader that restarted hid other producers' rings

Only the node that took a backfill knows which edges of an epoch were its own. When it was down, had restarted or had forgotten them, the scan took every edge with those stamps for old.
Two cliques with one stamp, one of them backfilled, and a restart of the loader: no alert for either.

Now an edge is old only if its loader says so ([why](../success-that-was-not.md#a-backfill)). `AlertsTest` has the cases. Its older test, which demanded silence after a restart, demanded the bug, and was replaced.
