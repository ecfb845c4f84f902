# A lane's last batches vanish unnoticed if every copy of its log is put back

A third site was cut off, so no epoch was being counted, and a lane acknowledged a batch. Every node stopped, and all the nodes with a copy of that lane came back on older states of their disks. Status said fresh, and the batch was not in the count.

**Found by** a review of [the fix for empty disks](vanished-ledger.md).

**Cause.** The old disks agreed with each other, and with the registry, which listed ledgers but not the end of an open one. Other nodes had the later records only in memory.

**Fix.** The registry now has [a bookmark](two-old-disks-beside-an-absent-spare.md) that is at most a second old. Copies that fall short of it freeze T, and status names the lane. Putting any newest disk back ends that with nothing lost.

**Outside [the fault model](../../docs/guarantees.md)** are batches that were acknowledged after the last bookmark. A copy whose disk is empty, or whose dead node [is removed](removal-waited-for-a-dead-leader.md), lacks them too, so one old disk is enough if it is the only one left. No fix can cover every cluster:

1. Take three sites of one node each, with the third cut off. The other two must go on acknowledging batches.
2. Only their two disks can know of such a batch. They hold all its copies, and they are the registry's quorum too.
3. Let all nodes stop, and both disks go back to a moment before the batch was sent. Every byte in the cluster is now as it would be after a loss of power at that moment.
4. After a loss of power the cluster must go on. It cannot tell the two cases apart, so it goes on without the batch.

The argument holds for any cluster, with all the disks that an acknowledgement waits for. A fix can only make those more.

**That was tried.** Each acknowledgement waited for the bookmark to pass its batch, for a second at most. With five sites the loss was then noticed, though the batch was still gone. With three it was not.
On the simulated runtime, with the reference network's round trips, the median time to an acknowledgement was:

| | Oslo | Madrid | Virginia | Oregon | Singapore |
|---|--:|--:|--:|--:|--:|
| As it is | 43 ms | 44 ms | 74 ms | 75 ms | 171 ms |
| Waiting for the bookmark | 419 ms | 403 ms | 509 ms | 423 ms | 352 ms |

It was not kept, since it narrows the bug without closing it. It helps only if the copies lose their last second and the voters do not, whereas snapshots of all machines, or disks that lie about fsync, take that second from both.

**One old disk beside empty ones is reported.** The takeover sees which copies are [empty, old or damaged](hole-ended-a-lane.md). If any is, and the rest have restarted, it logs a warning with the stamp from which to send again, and `TercetLaneEndInDoubt` fires.
It does not wait. The disk that is left has the same bytes as an intact one that was never sent the batch, so waiting would freeze T whenever a loss of power costs one disk, or a site's disks are lost while its partner restarts. The cluster must ride both out.
`LostLaneRecordsTest.oneOldDiskBesideAnEmptyOneIsReportedAsDoubtful` holds this.

**A producer can know.** Our clients hold each acknowledged batch for 10 s, and look it up before they let go. One that is denied is sent again under the same name, and reported. The choices were these:

- *Every batch is looked up, not only those before an outage.* An idle producer sees no outage, and an acknowledgement after a restart looks like any other. That costs one small request for each batch.
- *A lane that says `not_ready` gets a resend too.* After an accepted loss it cannot deny anything for two hours, but it still knows a resend, and a new stamp shows that the batch was lost.
- *A 410, or no reply, gets no resend.* The site may only have forgotten the batch, and saving it again could undo an erasure.
- *Closing does not wait for the 10 s.* It looks everything up at once, since the wait would add to every `tercet ingest`, and the file is still there.

**The Kafka source also holds its offsets back.** What takes a site down may take its source too, and memory then holds nothing. So an offset is committed only once its batches have been looked up, and their names stay in its metadata until then.
The next source sends them again under those names, which is its look-up. Two things followed:

- *The names had to shrink.* Kafka allows 4 kB beside an offset, which held 64 of them, and 10 s can bring 500. Each is now written as a step from the one before, in 5 to 10 bytes. A partition whose list is full waits.
- *The list says which were acknowledged, and by which stamp.* A later stamp at a replay is then reported as a loss. And one that the site has since forgotten is skipped, whereas one that was in flight still stops the source.

Keeping only the offset was no option, since a replay under new names could undo an erasure after every crash.

It was shown on real processes, with the three sites above. `tercet ingest`, the Python client and a bare HTTP request each had ten edges acknowledged. All nodes were then killed, and two folders put back from copies.
The voters noticed, since their machine had kept running, and were started with `trustVoterDisk`. Both clients then reported their ten edges and saved them again. Those of the bare request stayed lost.

What remains is a limit: batches of a producer that has ended, that are older than it holds, or that came from another client.

**Test.** `HeldBatchesTest`, `ClusterDestinationTest`, `PollLoopTest.anOffsetWaitsForItsBatchesToBeConfirmedSoThatTheyOutliveTheSourceAndTheSitesDisks`, the Python client's `StandInTest`, and `LostLaneRecordsTest.twoOldDisksAreNoticedByTheBookmarkAndTheNewestEndsTheWait`. `disksThatAllForgetTheirLastMomentLoseNothingEarlier` is the case above, and shows that only the last batch goes. `andTheLossOfThatMomentIsNoticed` is expected to fail.
