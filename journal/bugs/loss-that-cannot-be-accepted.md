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

**The lulls were lost with a restart.** They were only in memory, and what loses three disks often restarts every node. Each node now appends them to `files/lulls` as it hears of them, and syncs that at most every 650 ms (`feed.SavedLulls`).
Nothing waits for the write, so a loss of power can still take the last ones. It costs one small write for each empty epoch of a lane. The bookmark could have carried them, but it is up to a second late, and that second is the one in dispute.

**Intact epochs were withheld.** A replay that met a lost record dropped all that it had read before it. A duty that was behind thus never got epochs that others had counted, and the command refused although they were on disk.
The lane now serves what is whole before the lost record. A reader also no longer fails for a lost record that its search only passes, if an intact one soon after shows that it is too early to matter.

**Still open.** If a lost epoch had batches, and one duty has counted it while another has not, the command must still refuse. These ways out were weighed, from the code, and none was built.

| Option | What stands in the way |
|---|---|
| Take every duty back to the last epoch that all have counted | It is the design to try. Shard files, layers and tally snapshots are written at a replica's newest epoch, and not at T, so each needs a rewrite and not only a cut of its log. A disk that returns later must do the same, which takes a new format. |
| Put the epoch together from the gateways' buffers | They hold only their own sites' classes, and only until a restart. |
| Work the batches out from the change logs of those who counted them | A duty's parts stop at different epochs, and the credits of one depend on edges that only another had. |

No option helps if a duty has lost epochs that T has passed. Answers then included edges that exist nowhere, so no state is true to them.

**Tests.** In `LostLaneEndTest`, `statusNamesTheNodesAndAcceptingTheLossEndsTheWait` is unchanged. Whether it meets the bug depends on timing, and with today's it does not.
So `epochsThatWereEmptyNeedNotHaveBeenCountedEverywhere` keeps one duty behind on purpose, and fails without the fix. `aBatchThatOnlySomeDutiesHaveCountedCanBeGivenUp` is expected to fail.
`emptyEpochsCanBeGivenUpAfterEveryNodeHasRestarted` holds the saved lulls, and `ReplicatedLogTest.aLostRecordKeepsNoReaderFromTheRecordsBeforeOrAfterIt` the readers. `LostRecordTest` holds the replay. `LostLaneRecordsTest.anErasureThatIsGivenUpIsNotListedAsDone` once met that second case by chance, and now stops counting before the ledger begins that it loses.

The scene of a lost site and, 5 s later, one more lost disk ended in this wait in one of two runs. That disk had held the lane's third copy, and status named `accept-loss`, which the run did not try.

**On real processes,** with three sites of two nodes, the command was later tried after all three copies of a lane's end were lost: once with the three disks emptied while the lane was idle, and once with only the bookies' folders deleted under 12 batches a second.
It succeeded both times, and T was fresh at the next look, 8 s later. Once the batches with the printed stamps had been sent again, every node's count was exact, also after a restart of all nodes.

It refused in three other scenes, as described above: when a site had been cut off while the lost batches came, and when all nodes were killed at the moment of the loss, whether the lane was idle or not.
The manual's backup and restore then worked. After the kill of all nodes, that backup's watermark was 7 and 9 s before T, so it lacked edges that answers had already counted, and the command said so.
