# A lane's last batches vanish unnoticed if every copy of its log is put back

A third site is cut off, so no epoch is being counted, and a lane acknowledges a batch. Every node stops, and all the nodes with a copy of that lane come back on older states of their disks. Status says fresh, and the batch is not in the count.

**Found by** a review of [the fix for empty disks](vanished-ledger.md).

**Cause.** The old disks agree with each other, and with the registry, which lists ledgers but not the end of an open one. Other nodes had the later records only in memory.

**Still open.** A new leader asks every running node how far it has received the lane, which finds the loss unless those have restarted too.
To find it always, every acknowledgement would have to wait for a write to one more disk, and that disk could be put back as well.

**Test.** `LostLaneRecordsTest.twoOldDisksAreNoticedAfterEveryNodeHasRestarted` is expected to fail.
