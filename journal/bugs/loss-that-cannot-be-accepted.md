# Status advised `accept-loss`, which then refused

**This is fixed where the epochs in dispute were empty. It is open where they had batches.**

**Found by** a fault test, on the simulated runtime. All three copies of a lane's end were lost. One duty had counted further into the lost epochs than another, so the command refused, as [the manual](../../docs/emergencies.md) says that it may.

**How it showed.** The test had passed until `944d933e`, which changes nothing about lanes, and only shifted the seed's timing. Its last batch comes a second before the loss, so the epochs in dispute were empty.

**Cause.** An epoch must never have two contents, and nobody could tell that those epochs had none. A duty gets only its own classes of a lane, so its empty share says nothing about the others.

**Options.**

| Evidence that an epoch was empty | Why not, or why |
|---|---|
| The shares that the surviving duties got | A node whose disk is lost may have counted other classes, and its credits may live on in a tally. |
| The surviving changes and credits | They mix all lanes, so this helps only in an idle cluster. |
| The leader's gossip | The feed can be ahead of it. |
| A number that travels with the feed | Chosen. Whoever has read an epoch also knows whether the lane had nothing in it. |

**Fix.** From format 10 on, each piece of a lane's feed says how many epochs in a row have been wholly empty. Every node remembers the last 64 such *lulls* (`feed.Lulls`), and `LossAcceptance` demands of the duties only the epochs before them.

**Cost.** A few bytes in each message of a lane's feed.

**Still open.** If a lost epoch had batches, and one duty has counted it while another has not, the command must still refuse. Accepting that would take either the batch itself, or a way to take epochs back out of change logs and tallies, which are permanent records.
The lulls are only in memory, so they do not help after all nodes have restarted.

**Tests.** In `LostLaneEndTest`, `statusNamesTheNodesAndAcceptingTheLossEndsTheWait` is unchanged. Whether it meets the bug depends on timing, and with today's it does not.
So `epochsThatWereEmptyNeedNotHaveBeenCountedEverywhere` keeps one duty behind on purpose, and fails without the fix. `aBatchThatOnlySomeDutiesHaveCountedCanBeGivenUp` is expected to fail,
and so is `emptyEpochsCanBeGivenUpAfterEveryNodeHasRestarted`. `LostLaneRecordsTest.anErasureThatIsGivenUpIsNotListedAsDone` once met that second case by chance, and now stops counting before the ledger begins that it loses.

The scene of a lost site and, 5 s later, one more lost disk ended in this wait in one of two runs. That disk had held the lane's third copy, and status named `accept-loss`, which the run did not try.

**On real processes,** with three sites of two nodes, the command was later tried after all three copies of a lane's end were lost: once with the three disks emptied while the lane was idle, and once with only the bookies' folders deleted under 12 batches a second.
It succeeded both times, and T was fresh at the next look, 8 s later. Once the batches with the printed stamps had been sent again, every node's count was exact, also after a restart of all nodes.

It refused in three other scenes, as described above: when a site had been cut off while the lost batches came, and when all nodes were killed at the moment of the loss, whether the lane was idle or not.
The manual's backup and restore then worked. After the kill of all nodes, that backup's watermark was 7 and 9 s before T, so it lacked edges that answers had already counted, and the command said so.
