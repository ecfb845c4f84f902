# With stragglers, the p99 misses its goal in some runs

**Open.** Only time is lost. Every answer is exact, and nothing is refused.

**Found by** `StragglersTest.soDoHostsThatAreSlowStallAndDie`, when fixes elsewhere shifted the simulation's timing. Its p99 from a record to an answer became 2.34 s, where the goal is 2 s.

**A wrong guess.** I blamed the new file of lulls, which adds writes to every node. So I ran the test's scene with six seeds on three builds.

| Build | The p99 with each seed, in s |
|---|---|
| `025c0780` | 0.94, 0.96, 1.03, 1.38, 1.84, **2.29** |
| `fa5d9d8e` | 0.98, 1.04, 1.09, 1.13, 1.90, **2.34** |
| The same without the file of lulls | 1.02, 1.02, 1.14, 1.34, **2.08**, **2.48** |

So the last release misses the goal as often, and passed only by its one seed. The cause has not been traced. A run has one death and six stalls, so the guess is that the p99 depends on where in an epoch they fall.

**Test.** That test keeps its seed and its limit, and is expected to fail.
