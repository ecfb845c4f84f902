# Lanes can fill while a retired site's replicas are made again

**Found by** a code review, and shown on the simulated runtime. It is what is left of [the bug in which one node's death closed the lanes](lanes-filled-behind-a-dead-shadow.md).

**Cause.** Lanes are trimmed only behind replicas at two sites (`Frontier.durable`), and `backlog_mb` counts all that is not trimmed.
After a retirement, or when a site of one node has lost its disk, some parts are at one site until they have been copied. If that takes longer than a lane takes to fill, batches are refused with `buffers_full` although T is fresh. Nothing is lost.

**Still open.** Limiting only the bytes above T was considered, and not built. The lanes would then grow until the disks are full, and take the room that the new replicas need, so that the wait would never end.
They would need a second limit that follows the free disk. Meanwhile, raise `backlog_mb` with `tercet replan --config`, which takes effect at once.

**Test.** `LoneShadowTest.lanesTakeBatchesWhileARetiredSitesDutyIsCopied` is expected to fail.
