# After a restart, expiry can make T stale

Three nodes held 3.5 million dense edges, were restarted in turn, and then took only sparse traffic. After `tercet retention 45s --yes`, T became 30 s old, and a site had no acknowledgement for 16 s.

**Found by** a tester, in one run on real processes whose cores were shared. The simulated runtime shows a stale T after a restart too.

**Cause.** Expiry is [paced](expiry-held-t-back.md) by what an edge has cost each leader (`CountingCost`), and that is kept only in memory. After a restart a leader knows only the edges since then, or else a constant is assumed.
If the old edges cost far more than that, they leave too fast. The real run was not traced, so it may have had other causes as well.

**Still open.** No fix has been tried yet. The costs would have to be kept on disk and copied with a replica, or expiry would have to begin slowly and measure itself.

**Test.** `UnpacedWorkTest.expiryLeavesTFreshAfterARestart` is expected to fail.
