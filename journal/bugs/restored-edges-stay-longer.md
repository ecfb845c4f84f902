# After a restore, edges stayed longer than in the original

With retention on, a restored edge could outstay a long window by 7.4%. No edge left early.

**Found by** a reviewer, in the manual. It was then shown on the simulated runtime.

**Cause.** A cluster knows an edge's last record only to within one period of its sweep, and the backup must take the end of that period. The new cluster had another seed, so its sweep reached the edge at another point of the period, which added up to one more. The backup's own rounding added a 128th of the window.

**Options.** The last record may have come at either end of its period. So the only moment that is neither early nor more than one slack late is the old sweep's own visit.

| Option | Verdict |
|---|---|
| Round ages down | Edges leave early, which is a loss. |
| Sweep over twice as often in every cluster | It doubles the sweep's cost, and a second restore passes the bound again. Not built. |
| Keep the seed, and take the rounding off at the restore | An early trial did this, and its test passed. But an age that is rounded up just past a visit may also be a true one from just after it, as at the watermark or at a change of retention. That edge would leave a whole period early. |
| Keep the seed, and round within the period when the backup is taken | Chosen. |

**Fix.** A backup of format 8 has the seed, the parts and the length of an epoch (`backup.Timetable`). An age is stored as the last grain that lies inside its period, and is read as that period's end. A period has over three grains, so there always is one. That also takes away the slack which a long backup added to edges that might be seen again meanwhile.

We had rejected keeping the seed, since it also named the cluster, and the restored one would have passed for the original. Its record now has a name apart from the seed. Every other cluster is still named by its seed, so no label changes.

An age that is rounded down is too early for a reader that lacks the timetable. So machines that share a backup do it only if the one that writes the manifest says that it will add the timetable, which an earlier release does not.

**What no fix can reach.** An earlier backup has no seed, and other `parts` give another timetable. The restore says so, and a file that leaves `parts` out gets the backup's. While retention is off, repeats leave no trace, so no age can be kept through that time.

**Cost.** With retention on, a backup holds the seed, with which its reader could aim numbers at one shard of the restored cluster. That reader has the whole graph already. The first backup in format 11 is a full one.

**Tests.** `RestoreTest.everyEdgeLeavesJustWhenItWouldHaveAlsoAfterASecondRestore` and `restoredEdgesLeaveWithinOneSlackOfTheirWindow`.
