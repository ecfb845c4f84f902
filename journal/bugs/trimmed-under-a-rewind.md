# A replica never caught up after its log was trimmed under a rewind

**Found by** seed 1750 of the simulation. After a power loss, two replicas on one node stayed "catching up" for good. T was fresh, since others counted for them.

**Cause.** The trim keeps every epoch after the one at which the shards stand. But a rewind takes time, and moves the shards only as it goes. One took 4 s, the others' progress meanwhile let the log be trimmed past its goal,
and the shards ended before the start of their log. Every later attempt to move them forward failed in the same way, and was only tried again.

**Fix.** Shards that cannot be moved forward through the log are loaded again from their files, which the log always reaches. Only the seed covers this; it has no directed test yet.

## A wrong test in the same run

Seed 1000316 found no node that would list a subscriber's triangles within 20 s. The listing came in pages of 7, steadily, but each page needed a round trip to another continent, and the test gave all of them together the time of one request.
A listing that must be answered is now excused the time that each full page took, up to one round trip to the farthest site.
