# A takeover stopped reading the spare that it had waited for, and acknowledged batches vanished

All nodes were killed, and a lane's leader and partner came back on disks that were 3 s old. The lane rightly [waited for its spare](two-old-disks-beside-an-absent-spare.md). Once that was started, 14 of the last 17 acknowledged batches were gone, and no loss was reported.

**Found by** an attack on that fix, on real processes.

**Cause.** A starting node's bookie answers a second or two before gossip calls the node alive. The spare's first replies moved the search past the bookmark. Between two replies the spare still counted as down, so the two old disks were allowed to end the log.

**Fix.** A bookie that has answered the takeover's fence is heard out, whatever gossip says.

**Test.** `ReplicatedLogTest.aSpareThatIsStillStartingIsReadToItsEnd`.

**Cost.** If the spare dies again in that moment, the lane waits until it is back.
