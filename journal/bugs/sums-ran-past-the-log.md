# A storing replica looped for ever

**Found by** two of the 3,896 seeds, which never ended. They printed no failure, so three partial runs of the seeds had looked clean. A dump of the threads showed both in `Storer.sumStoredEpochs`.

**Cause.** A storing replica sums its log until the sums stand exactly at the log's end. In both seeds, a file of the log held epochs beyond that end, one in the first and five in the second.
Reading that file took the sums past the end. They were then neither behind the log nor equal to it, and the loop went round without waiting for anything.

Such a file takes three steps, and no fault. A task is cancelled during an append, so its records are written but the log does not count them. The next append would cut them off, but the file is ended first, for its age.
Last, a scrub indexes the file again, and finds them. We found these steps by reading the code, and repeated them in a test. The two seeds were not replayed to confirm that they took the same way.

**Could an answer have been wrong?** We found no way. The extra records are whole epochs with intact checksums, and the same ones that the log goes on to hold. Replays stop at the epoch that they want, and the reader of a feed goes on after the last epoch that it got.
Tallies have a log of another kind.

**Fix.** At first the sums were stopped at the log's end, and both seeds then kept every promise. Now `EpochLog` reads no file beyond the start of the next, so no reader has to know of this.
A loop that never waits now [fails the run](../simulation.md#a-task-that-never-waits).

**Test.** `EpochLogTest.whatACancelledAppendLeftInAFileIsNeverRead`.
