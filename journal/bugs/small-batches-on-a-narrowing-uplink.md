# Many small batches queued on an uplink that had narrowed

A site's links narrowed to an eighth of its traffic. T became over 15 s old at every site. Afterwards most batches that got in ended in doubt, and the lane acknowledged nothing for up to 15 s at a time.

**Found by** a tester, on real processes. The fix was tried only on the simulated runtime.

**Cause.** There were two. A lane may have as much in flight as its log confirms in a second, and it learned of a narrower link only from an append that had taken longer than that.
By then a second of the old traffic was stamped, and had to cross the link before T could move. [Withdrawal](uplink-that-has-just-narrowed.md) is only for large batches.

Also, a batch that waits for the link is stamped as late as it can still be confirmed, which was taken to be a second before its deadline at most. Behind a full window it takes longer, so nearly every batch missed its deadline.

**Fix.** While more than 192 kB are in flight, a lane stamps nothing if its oldest append has taken 100 ms more than twice the quickest of the last 5 s.
And a lane whose appends are slow now leaves a batch up to 2 s for its confirmation, or else refuses it.

**What is left.** [A link that all but closes](uplink-that-all-but-closes.md) can still make T stale.

**Test.** `NarrowUplinkTest.manySmallBatchesLeaveTFreshAndAreMostlySavedOrRefused`. T is under 5 s old there, and fewer than a fifth of the stamped batches end in doubt.

**Cost.** Behind a slow append, a busy lane's batches can wait for one more round trip, and so can a large batch behind another. This was not measured. While appends take over half a second, a batch is refused up to a second sooner.
