# Expiry was paced too late if the edges fell due after the first slack

Three nodes on three cores held 2.7 million edges, in dense groups. After `tercet retention 45s --yes`, T was 29 and 31 s old in two runs, and acknowledgements slowed to a sixth.
With a window of 10 s, the same edges were paced from the start, and T was at most 8.9 s old. No answer was wrong.

**Found by** a tester, who attacked [the pacing of expiry](expiry-held-t-back.md) on real processes.

**Cause.** The command looks only at what is due in the first slack. With a window of over about 35 s nothing is, and later surveys judge it as a running window (`Pacing.slowerThan`).
That lets up to a million edges, or four slacks' worth of work, go unpaced, because they were counted about as fast when they came. But the edges that were there when retention was turned on came over any length of time, and all fall due together.
Also, `CountingCost` knew only the last 64 epochs, so light traffic could replace what a dense graph cost.

By reading, this concerns windows of up to about half an hour. A longer one has enough slack.

**Fix.** A window is judged as a new one (`Pacing.forWindow`) until one window and one slack have passed since retention was turned on or shortened.
The cost of an entry is now that of the recent epochs, or of all that the leader has counted if that is more. At first [a restart lost that](expiry-after-a-restart.md).

**Test.** `UnpacedWorkTest.expiryLeavesTFreshIfTheEdgesFallDueLater` and `CountingCostTest`. On real processes, the edges of the first case were paced in time, and T was at most 3.6 s old.

**Cost.** In such a case the edges stay longer: that slack became 103 s instead of 20 s.
