# After a restore, edges stay longer than in the original

With retention on, a restored edge may outstay a long window by 7.4%. If retention is off for the restore and turned on afterwards, it stays for one more window. No edge leaves early.

**Found by** a reviewer, in the manual. It was then shown on the simulated runtime.

**Cause.** A cluster knows an edge's last record only to within one period of its sweep, and the backup must take the end of that period. The new cluster has another seed, so its sweep reaches the edge at another point of the period, which adds up to one more. The backup's own rounding adds a 128th of the window.

**Still open.** The one cure that works would break another promise.

- Rounding down would let edges leave early, which is a loss.
- The last record may have come at either end of its period. So the only moment that is neither early nor more than one slack late is the old sweep's own visit, and no other timetable can keep both bounds.
- The second slack would vanish if the sweep kept its phases. That takes the old seed, which is a secret that backups do not hold, and the same number of parts. We tried it by handing the old seed to the restore. The test still failed, since the backup rounds an age up into the next period, and passed once the restore also took that rounding off again. It was not kept: the manual promises that no backup holds the seed, and the seed also names the cluster, so the restored one would pass for the original.
- A sweep that runs over twice as often in every cluster would leave room for both periods within one slack. It would double the sweep's cost and not help the backups that exist, and a second restore would pass the bound again. This was not built.
- While retention is off, repeats leave no trace, so ages that were kept through that time would be too early. The manual once advised turning it off, because [T crossed the missed time slowly](slow-catch-up-under-retention.md). It no longer does.

**Test.** `RestoreTest.restoredEdgesLeaveWithinOneSlackOfTheirWindow` is expected to fail.
