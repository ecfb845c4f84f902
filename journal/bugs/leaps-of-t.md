# T leapt on busy machines, and was stale again after it had been fresh

**Found by** the first run of `SiteFaultTest.everyNodeMayStopAtOnce` at full length, on 8 cores. Catching up after the restart, T came within
15 s, and seven seconds later was 15.4 s old. We suspected the producers' backlog, but the history showed a steady 100,000 records/s.

A slice that was behind took 2 MB of edges at a time, which on that machine was 3 to 4 s of work, and T moves only when a step ends. So T's age
was a saw whose teeth were higher than what it gained from one to the next. The same teeth came on top of every overload.

**Fix.** The feed sizes each reader's steps to take about half a second, by how long the last one took.
