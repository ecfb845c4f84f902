# A new replica copies no file while its log is behind

**Open.** T stays fresh, but redundancy returns late.

**Found by** the simulation, with seed 11000059, when fixes elsewhere shifted its timing. A site was retired, and another site needed two new replicas of a part of 330 kB, under a cramped tuning. The simulation allows 120 s for that, and status still gave them one and three seconds when the time was up.

**Cause, in part.** With a line of log in `FileCopy`, the first file's copy began only 98 s after the replica had asked for files, and all three then took 8 s. By reading, `Mender.mend` takes a file only once the replica's own log has reached that file's epoch. The cramped source rewrites its files every few seconds, so a log that catches up slowly is behind each new file.
Why that log was so slow has not been traced. It may be [the link's share](moves-with-nothing-left.md). The code of copies is that of `025c0780`.

**The fix to try** is to copy a file that is ahead of the log into a draft, and to put it in place once the log has reached it. Nothing has been tried.

**Test.** `LateCopyTest` runs that seed apart from the others, with its limit unchanged, and is expected to fail. The run ends at the limit, so that seed's later acts and its audit do not run.
