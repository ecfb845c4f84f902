# One bad sector stopped all reads on a node

In seed 1,000,733, the question for a group's links got no reply within 20 s, although the cluster was whole again.

**Cause.** A sector of a tally's log could not be read, and such a read is [repeated for 30 s](../disk-errors.md) before it counts as damage. Two rankings of surges met it, and each kept one of the node's two [threads for reads](../read-budget.md) while it slept.
So every other read on that node waited for its turn in vain, also those of the graphs. Each of a group's two rounds then lost 6 to 10 s in turning to other replicas.

**Fix.** A slice that has lasted 2 s gives its thread up, since it is then waiting and not computing. Up to 16 may be stuck in that way, so that slices which really compute for so long cannot pile up without a bound.

**Test.** `ReadBudgetTest.slicesThatWaitForAFailingDiskLetOtherReadsPass`. The seed is in the default set again.
