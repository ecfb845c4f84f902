# Two results of one epoch were forgotten if their finder died

A node found that an epoch had been computed twice with different results, while the registry was out of its reach. It was then restarted, and the cluster went on answering.

**Found by** a review of the code, and shown on the simulated runtime.

**Cause.** `Spoilage` kept the finding in memory until the registry had it.

**Fix.** The node also writes the file `files/two-results`, and looks for it at each start. It lies apart from the replicas, since an operator may empty those. Neither write waits for the other, so a full disk does not delay the registry.

**What is left.** The finding is lost with its node's disk, or if the node dies before either write is done.

**Cost.** One listing of a folder at each start.

**Test.** `TwoResultsTest.theirDisputeCannotBeEndedEvenAfterARestart`, with the registry away.
