# A whole backup failed just after a site was lost

A backup that began within 15 s of a cut exited with 3 and was marked as lacking batches, although nothing had been saved after its watermark.

**Found by** a developer, who ran an older fault script on real processes. It came with the check for batches beyond a frozen T.

**Cause.** The command asks the lanes when T is 15 s old, which is just when another site takes over the absent site's lanes. A lane without a leader counted as one that has a later batch.

**Fix.** The node says `not_ready` while the answer depends on such a lane, and the command asks again for up to 30 s. Only then does it assume the worst.

**Test.** `LaterBatchesTest.thereIsNoneUntilASiteThatIsLeftSavesOne`.

**Cost.** If a lane stays without a leader, a backup begins 30 s later.
