# After a loss of power, a lane waits for a machine that held only its spare

Power is lost everywhere, and one machine stays away. Each lane that had [its third copy](death-beside-a-restart.md) there takes no batches, and T waits for it, although the lane's leader and its partner are back.
At a site of two nodes that is the one lane that used to go on, so the site acknowledges nothing. This breaks [promises 29 and 41](../promise-checks.md). Nothing is lost, and both the refusals and status name the machine.

**Found by** an existing test, when the takeover was made to wait for the spare, and then by a review of that test's change. It was not seen on real processes.

**Cause.** A disk that has restarted looks the same whether it is intact or old. Only the spare can show that [the other two have lost the log's last second](two-old-disks-beside-an-absent-spare.md).

**Still open.** The lane used to go on without the spare after 3 s, and two old disks then lost acknowledged batches unnoticed. The running machines hold the same bytes in both cases, so a takeover must wait in both or in neither.
We kept the wait, since it loses nothing. The two cases would differ if every acknowledgement first noted the log's end in the registry. That would add a round trip to a quorum to each batch, and stop every lane during an election, so it was not built.
If batches were still acknowledged while there is no quorum, two old disks could again lose those unnoticed.

A fourth node could note each entry's number instead, so that three are left to ask. But every acknowledgement would wait for it. Its death alone would pause the lane, and [stop it while there is no quorum](spare-dies-without-a-quorum.md). That was not built either.

A fourth node could also be awaited for only 50 ms after the other three, and be dropped without the registry. A takeover would go on without the spare if that node, too, lacks the next entry. A loss would then take two old disks, an absent spare and a late fourth node, which is one fault more than [the fault model](../../docs/guarantees.md#the-fault-model) already leaves out.
That is the design to try, and was not built. It needs a second ledger of empty entries beside each open one, and a third more syncs of bookies. If the note goes out with its entry, a loss of power can leave it one ahead of intact disks, and the lane waits as it does now. If it follows the confirmation, each acknowledgement takes one more sync, and at a site of two nodes one more crossing.

These were weighed again later, and the wait was kept, since each cheap way gives up a promise.

| Option | Why not |
|---|---|
| Go on once the cluster has given the machine up, after 45 s | It is five lines, and the bookmark would still show any loss of over a second. But two disks that forget their last second would then lose batches that the spare has, and promise 1 covers that today |
| A note to a fourth node, which nobody waits for | It narrows that second to milliseconds, but does not close it, and costs a sync for each batch |
| A fourth full copy, so that any three may speak | It weakens nothing. But every acknowledgement would wait for one more machine, on the path that sets the p99. A site of two nodes would send everything across its link twice |

The wait takes a restart of the leader and of its partner at once, so of machines at two sites. A loss of power at one site does not meet it.

Start the machine, or an empty one under its name, or [remove it](../../docs/emergencies.md#power-is-lost).

**Test.** `DeadlineTest.theOtherLaneGoesOnBesideAnAbsentMachine` is the earlier test, unchanged, and is expected to fail.
