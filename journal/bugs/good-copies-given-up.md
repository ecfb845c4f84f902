# Two good replicas gave themselves up to copy a damaged one

**Found by** reading, and shown with one flipped bit during a site's outage. The shadow ran on alone, and lost a record of its change log. Its newer files made that
record needless, so it gave it up. When the home site returned, no replica had the epochs that its two replicas needed next. So both skipped ahead and began to copy the whole graph, deleting
each old file as its successor arrived.

For as long as that takes, which is hours for a large graph, the only complete copy is on the disk that has just shown damage. In the test that disk then fails, and the part never loads again.
Yet the lanes still held every missing epoch, because they are not trimmed while a site is away.

**Fix.** A whole replica never skips epochs that the lanes still have. It computes them, as any replica does when copying gains no ground.

A replica that is not whole may still skip, since it cannot compute, and is no copy that anybody counts on.

`LastCopyTest.aReplicaKeepsItsOwnFilesWhileTheLanesHaveWhatFollowsThem` holds it.
