# With an unlucky seed, blocks of consecutive numbers were counted many times more slowly

**Found by** a tester, on real processes, by chance. In one cluster a single batch of 100,000 records made T 22 s old, where other clusters took 60 such batches in 30 s. The seed is drawn at founding, so this lasted for the cluster's life.

**Cause.** `RowSet` found a number's cell by one product with a multiplier that comes from the seed. If that multiplier is near a simple fraction of 2^64, consecutive numbers fall into a few long runs, and every look-up walks along one.

**Fix.** The product is folded and multiplied again. The table is only in memory, so clusters with such a seed are cured too.

**Test.** `RowSetTest` counts the probes for the worst multipliers, and for a thousand random ones.

**Cost.** One more multiplication for each look-up in the innermost loop. [What the fixes cost](../cost-of-fixes.md) has the measurement.

**Since `be2d766d`** the second multiplication is gone again, and each row gets another multiplier instead. So bad luck lasts for one row. Of 600,000 rows of 2,000 evenly spaced numbers, 1.2% took two probes a number or more,
and the worst took 133. The worst mean over 200 rows in turn was 1.7. The test bounds that mean and the share of unlucky rows, but no longer each row.
