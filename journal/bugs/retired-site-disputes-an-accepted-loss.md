# A retired site begins a dispute after its loss was accepted

**This bug is open, and has no test yet.**

**Found by** a tester, on real processes. A site was cut off and died, and its lane's partner lost its ledgers. The site was retired and the loss accepted. When the links healed, a dispute began, counts got 503, and status blamed only healthy nodes. No answer was wrong.

It showed in both runs with `epoch_ms` 50, and in none of three with 250. There was no matched control, and the dead site's calls must have been held by the link emulator.

**Likely cause.** `LossAcceptance` skips retired nodes, which may have counted an epoch that is now empty, and `Stores` takes a comparison of checksums from anybody.

**A fix to try.** Take comparisons only from present replicas, as [a patch](../../experiments/unmerged-fixes/README.md) does.
