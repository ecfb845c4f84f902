# An idle cluster refused large batches that came together

Six producers each sent 100,000 records to an idle cluster. Two were refused, one of them with `not_ready`. The release before [the tickets](slow-batch-in-every-lane.md) took them all.

**Found by** a tester, on real processes, with batches of 10,001 records. A developer repeated it with the larger ones, on three nodes that shared four cores and were 150 ms apart.

**Cause.** The tickets' limit was far too careful. It began with one batch, took the time of the way for counting time, and so grew only about twofold in a round. One smaller batch then lowered it again.
Before a refusal, a look-up asked whether the batch was a resend. That takes several round trips between sites, for which too little time was left, so the refusal became `not_ready`.

**Fix.** The limit begins at 10,000 records for each lane, which the lanes would take in smaller batches anyway. It holds 6 s of counting instead of 3, and leaves out up to 1 s for the way. A batch that hardly delayed T cannot lower it.
A batch waits for its ticket for 3.3 s instead of 2.8. The lane's leader, which is at the same site, is asked beforehand whether it is a resend. If the keeper is silent for 1 s, a batch of up to 100,000 records asks the first node of another site.

**Test.** `UnweighedBatchesTest.anIdleClusterTakesAFirstFlushOfCheapLargeBatches` and `oneSmallerBatchDoesNotMakeTheClusterForgetItsSpeed`. The real cluster then took 30 batches of 10,001 records at once, six of 100,000, and one of a million.

**Cost.** Such a flush waited for up to 3.7 s, where the release took 0.7 s. Of three batches of a million records at once, which each took over 3 s to count there, two are still refused with `falling_behind`.

That refusal is the price of a fresh T. A batch must be answered within 5 s, and by then a first one that is still being counted has shown only that it is slow, not how slow.
We sent three batches of a million new edges at once to three idle real nodes, and sent a refused one again after 1 s. Each row is one run.

| Cores and subscribers | Build | Last acknowledgement | All counted | Oldest T |
|---|---|---|---|---|
| 4 and 20,000 | Without tickets (`3b9a6fe8`) | 2.1 s | 9.9 s | 7.8 s |
| | With them | 12.0 s | 15.7 s | 4.0 s |
| 2 and 10,000 | Without tickets | 2.6 s | 22.4 s | **20.2 s** |
| | With them | 17.5 s | 26.4 s | 9.3 s |

In both scenes the first batch was still being counted when the others were refused, so a rule that takes all three in the first makes T stale in the second.
`anIdleClusterTakesAsManyFullBatchesAtOnceAsLeaveTFresh` holds both sides: three batches that take 1 s each all get in, and of three that take 6 s only one does.
