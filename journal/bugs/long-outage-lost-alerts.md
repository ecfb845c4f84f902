# What happened early in a long outage could raise no alert

A site was cut off for longer than two thirds of `history_s`, which is 11 minutes by default. A watched number that passed its threshold early in that time was counted after the heal, but never raised an alert.

**Found by** a tester, from reading. Its trial on real processes got its alerts, because a clique leaves clues that outlast the gap on a quiet network. Triangles with two old edges leave none.

**Cause.** The other sites count on during an outage, so T leaps when it ends. A scan reads the graph as it was, and so the scans skipped all that the leap had put beyond the history.

**Fix.** Once T has stood still for a while, the scanning node holds the logs as an export does, and the scans then go through the whole outage (`LateScans`). The limit of the history now applies where clients ask, and not to the scans.

The first run on real processes still logged a gap. A frozen T is scanned where it stands, between two steps, and late scans rounded their way back down to whole steps. They now round it up.
Then `scansGoOnAfterAnOutageThatOutlastsTheHistory` failed, since a new ring waited while the scans went through a stop in which nothing had happened. They now pass over such time.
A tester then lost an alert across a stop of all nodes, after which T leapt before any hold was taken. The hold now goes by the clock, and is taken at the start.

**Not chosen.** T could wait for the scans, but it must be fresh 30 s after a retirement. Scanning beyond T would need a second store for alerts that nobody may see yet.

**What is left.** The scans still skip ahead, and count a gap, if they cover time less than twice as fast as it passes, or if a disk is short. Of an outage that is longer than about a fifth of `erasure_s`, they cover only the last such stretch. Otherwise new rings would wait for hours, or erased numbers would stay.

**Tests.** `AlertsTest.aWatchedNumberThatPassesItsThresholdEarlyInALongOutageIsRaised` and the three after it.

**Cost.** After a long outage, new alerts wait until the scans have caught up, and the logs of the outage stay on disk as long.
