# Two replicas gave way to each other for ever

A site came back while the other site's change log had a hole, so it had to compute what it had missed. Both of its replicas of one part stayed "catching up" for good. T was fresh, since the other site counted.

**Found by** `RepairTest.aSiteThatReturnsComputesWhatTheOtherSitesLogHasLost`, when other changes gave it a new course. It has not been seen on real processes.

**Cause.** A replica that gains nothing by copying offers to compute, unless another at its site is ready. These two had started together. Both offered at the same moment, each heard the other and withdrew, and so on, several times a second.

**Fix.** A replica that has offered gives way only to one that comes before it in the layout, or that has caught up.

**Test.** The test that found it.
