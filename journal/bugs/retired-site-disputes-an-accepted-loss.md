# A retired site began a dispute after its loss was accepted

**Found by** a tester, on real processes. A site was cut off and died, and its lane's partner lost its ledgers. The site was retired and the loss accepted. When the links healed, a dispute began, counts got 503, and status blamed only healthy nodes. No answer was wrong.

It showed in both runs with `epoch_ms` 50, and in none of three with 250. There was no matched control, and the dead site's calls must have been held by the link emulator.

**Likely cause.** `LossAcceptance` skips retired nodes, which may have counted an epoch that is now empty, and `Stores` takes a comparison of checksums from anybody.

**Fix.** A call does not say who sent it, so a replica no longer believes a caller whose checksum differs. It at once asks the present replicas about that epoch itself. Only their replies can begin a dispute. The comparison of dates does the same, at its next round.

A first patch waited for the next regular comparison, and `DamageTest.replicasWhoseContentDiffersGiveNoAnswersAndNoCopies` failed with that.

**Test.** `StoringTest.aCallerThatIsNoReplicaStartsNoDispute`.
