# A voter with a full disk holds up a cold start

All three voters stop, as in a loss of power, and one of the two most advanced has a full disk. All three run again on intact disks, but there is no quorum. Nothing is lost.

**Found by** a tester, on real processes whose writes to the voter's folder were made to fail as on a full disk. The file system was not really full.

**Cause.** A cold start is made by the two most advanced voters, and the third stays out until they have a leader (`ColdStart`). Each of the two first records the highest epoch that any has promised to follow, for which ZooKeeper writes a new file.
On a full disk that fails, and the voter tries again every second.

**Still open.** No fix has been tried. The third voter cannot simply take its place: it lags, and if the other one's disk were an old copy, those two would lose a committed write.
Free some space at the voter whose disk is full. The voters then start by themselves.

Two ways are left to try. The third voter could start safely if the other two are equally advanced, since every quorum then has one of them; but after a loss of power they often differ by a write.
Or each voter could keep a few megabytes in reserve, and free them when a start fails. That would help on a disk that is really full, though not in the test below, which blocks the file in another way.

**Test.** `ColdStartFaultsTest.twoVotersStartBesideOneThatCannotWrite`, with real voters, is expected to fail. Before it does, it checks that remedy.
