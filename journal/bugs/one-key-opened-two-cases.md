# One key opened two cases

The same `--idempotency-key`, with the same members in another order, opened a second case. A Python set of texts has another order in each run.

**Found by** a tester, on real processes.

**Cause.** The request was hashed before its members were sorted.

**Fix.** The sorted, distinct members are hashed. A case that an earlier release stored is still found by the request as it was sent.

**What remains.** During a rolling restart, an old node does not recognise a case that a new one has opened, unless the members were sent in ascending order. Storing the old hash until the format is finalized would close that, but would keep the bug for as long.

**Test.** `CasesTest.oneKeyOpensOneCaseInWhateverOrderItsMembersCome`.

**Cost.** None.
