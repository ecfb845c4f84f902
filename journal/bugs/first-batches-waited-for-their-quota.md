# A token's first batches were refused with `no_quorum`

With no fault, the first eight batches at Singapore and Oregon were refused after 3 s, since their token's quota "could not be reserved in time".

**Found by** a tester, on real processes.

**Cause.** A node reserves its share of a quota by a compare-and-set. A producer that spreads its batches makes all nodes do so at once, and only one succeeds in each round of two trips to the registry. The farthest come last, and the wait grows with the nodes.

**Fix.** From format 11 the nodes ask one of them, `QuotaClerk`, which reserves for all that are waiting in one write. A node that gets no reply in 1.5 s writes for itself as before, so the quota rests only on the registry.
Taking the first batches on credit would have been simpler, but lets a token pass its quota.

**Test.** `TokensTest.norDoTheNodesThatGetOneTokensFirstBatches` has twenty nodes, and allows 1.25 s of virtual time. It was not tried on real processes.
