# Lanes filled while a retired site's replicas were made again

**Found by** a code review, and shown on the simulated runtime. It is what was left of [the bug in which one node's death closed the lanes](lanes-filled-behind-a-dead-shadow.md).

**Cause.** Lanes are trimmed only behind replicas at two sites (`Frontier.durable`), and `backlog_mb` counted all that is not trimmed.
After a retirement, or when a site of one node has lost its disk, some parts are at one site until they have been copied. If that took longer than a lane takes to fill, batches were refused with `buffers_full` although T was fresh. Nothing was lost.

**Fix.** While T is fresh, a lane may pass `backlog_mb` as far as the disks allow (`LaneRoom`). Its share is what the fullest node has left after the replicas that it is still to get, divided by the number of lanes.
The lanes thus take at most half of that room, and none of what the new replicas need. Beyond it, or once T is stale, batches are refused as before.

**Test.** `LoneShadowTest.lanesTakeBatchesWhileARetiredSitesDutyIsCopied`.

**Cost.** Lanes can take more disk than `backlog_mb`, and status then shows them above their limit. An outage's first 15 s can add to that too.
