# A lane's last batches vanish unnoticed if every copy of its log is put back

A third site was cut off, so no epoch was being counted, and a lane acknowledged a batch. Every node stopped, and all the nodes with a copy of that lane came back on older states of their disks. Status said fresh, and the batch was not in the count.

**Found by** a review of [the fix for empty disks](vanished-ledger.md).

**Cause.** The old disks agreed with each other, and with the registry, which listed ledgers but not the end of an open one. Other nodes had the later records only in memory.

**Fix.** The registry now has [a bookmark](two-old-disks-beside-an-absent-spare.md) that is at most a second old. Copies that fall short of it freeze T, and status names the lane. Putting any newest disk back ends that with nothing lost.

**Still open** for batches that were acknowledged after the last bookmark, and no fix is possible for all of those. When a batch is acknowledged, only the disks that the acknowledgement waited for are sure to know of it.
If all nodes stop then, and those disks go back, every byte in the cluster is as if the batch had never been sent. Waiting for one more disk would only add one to the disks that it takes.

**Test.** `LostLaneRecordsTest.twoOldDisksAreNoticedByTheBookmarkAndTheNewestEndsTheWait`. `twoOldDisksAreNoticedAfterEveryNodeHasRestarted` stops all nodes at the moment of the acknowledgement, and is expected to fail.
