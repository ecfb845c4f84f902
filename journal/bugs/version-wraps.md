# T would have stopped for good after some years

**Found by** reading. T is published some ten times a second, by compare-and-set on a document whose version ZooKeeper keeps in
32 bits. That turns negative within seven years, and nodes took the higher version for the newer document.

**A second trap** lies as far on again. ZooKeeper 3.9.6 counts from -2 to -1, and -1 as an expected version means "any": the
compare-and-set would have become a plain write. It is also our word for a document that does not exist.

**Fix.** `Progress` counts its own versions in 64 bits, and the registry's follows from that. From -2 the registry writes twice
in one transaction, so that nobody ever sees -1. Nothing stored changes. `VersionWrapTest` takes a real ZooKeeper through both
places, and `OldAgeTest` a simulated cluster.
