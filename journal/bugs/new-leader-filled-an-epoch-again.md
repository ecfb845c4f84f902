# A lane's new leader could fill its share of an epoch again

All lanes together stamp no more into an epoch than the smallest heap can count. A lane whose leader changed within an epoch could take twice its share.

**Found by** reading, when [that limit](epoch-without-a-limit.md) was built. It was not seen to end a node. The test shows it in the simulation, with epochs of 2 s, which is twice the longest that a real cluster allows.

**Cause.** What a lane has stamped into the open epoch is counted only in its leader's memory.

**Fix.** A new leader fills only a sixteenth of the share of the epoch that it inherits. So a change of leader can still pass the share, but by no more than that.

| Option that was not taken | Why |
|---|---|
| Count the inherited epoch's records in the log | Batches without a producer do not wait for any read of the log, and a takeover would be slower for it |
| Hand the count over | A leader that has died hands nothing over |
| Take nothing more into that epoch | Every batch would wait for up to an epoch at each handover, which is built to delay none |

**Test.** `EpochLimitTest.aNewLeaderDoesNotFillItsLanesShareOfAnEpochAgain`.

**Cost.** Just after a change of leader, a batch of over a sixteenth of the share waits for the next epoch. With the usual share that is 62,500 records.
