# A restore with two configurations gave wrong counts

One machine was restored with an older copy of the configuration, which expected other traffic. Every command succeeded, and the first answers were right.
Once the old records had been sent again, every node said 14,012 edges instead of 12,000, while status said fresh.

**Found by** a tester, on real processes.

**Cause.** Each machine plans the cluster for itself, and writes the classes of edges that its plan gives it. The cluster's identity was made only from the seed file and the backup's watermark.
So a node whose files followed another plan was let in, and took the edges that it lacked for new ones.

**Fix.** The cluster's seed, which names it in every file, is now a hash of everything that shapes the first files: the seed file, the backup's manifest, the release,
the configuration without its addresses, and the plan that follows from it. A node that differs belongs to another cluster. It is refused, and told what to compare.

**Test.** `RestoreTest.aNodeThatWasRestoredWithAnotherConfigurationIsRefusedUntilAllAreRestoredAlike`, and its twin for two backups with one watermark.

**Cost.** Differences that would have been harmless are refused too. If the odd node founds the cluster, it is all the others that are refused.
