# Readers stayed with a stalled replica that was less than a second behind

**Found by** reading for loops of back-pressure, then reproduced for one feed by `ReplicaFeedTest`.

**Cause.** A replica that stalls, on a full disk for one, still sends heartbeats, so readers left it only when the other
replica was a second ahead. But a deduplicator runs at most 4 MB ahead of its closer, and that closer waits for the very readers
that are stuck. With a few large batches in one second the healthy replica stops before it is a second ahead, and T stands
still for as long as the sick one does.

**Fix.** A reader that has gained nothing for 1.5 s changes replicas if the other has anything at all after its cursor.
