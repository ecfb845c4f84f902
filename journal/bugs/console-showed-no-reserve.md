# The console never showed the reserve

**Operations** had three figures, for the rate and the capacity, that were always empty. It could also never warn that there is little reserve.

**Found by** reading the manual against the code.

**Cause.** The page read `load` from status. That field came with [admission by debt](../admission-by-debt.md), and left with it. The test counted the figures, and did not read them.

**Fix.** The page shows the same reserve as `tercet status`: the share of its time for which the busiest leader is idle. It warns under 25%.

**Test.** `ConsoleCasesTest` waits for a figure. The warning has no test.
