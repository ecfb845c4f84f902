# One bad record cost a whole log, and nobody looked for it

*This bug was in the earlier storage, which has been removed.*

**Found by** flipping one bit in the first-seen log of each of a site's two replicas, in different records. Five minutes later status still said `redundant`.
When the other holder was then lost and retired, the recount read both logs. Each replica met its bad record and deleted its whole log, although between them they had every byte.

**Cause.** Three habits, each harmless alone. Cold files were read only by a restart. A slice answered any damage by deleting its folder, without knowing that another copy existed.
And on opening, the last file was cut at its first bad record, as if that could only be a torn write, which silently dropped every good record after it.

**Fix.** [Scrubbing and repair](../repair.md). Damage is now a gap of a few epochs that is filled from any replica, and the damaged file is kept until two sites have good copies.

**Held by** `RepairTest`, of whose first eleven tests nine failed on the old code, and `LogRepairTest`. On ten real nodes, with a bit flipped under each of two running replicas,
status reported both after 21 s and was whole 1.7 s later. A recount then gave the same 58,411 edges and 78,608 triangles.

**What the real run added.** One of the two damaged files was still there a minute later. Its node waited for another site to be durable through its own *newest* epoch, which
gossip reports a moment late, so the outcome depended on the phase of two timers. It now waits only for the epochs that the file held. In a second run the damage was reported after 19 s,
and 2.0 s later both logs were verified and both damaged files gone.
