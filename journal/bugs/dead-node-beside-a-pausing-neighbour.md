# A dead node was never replaced if its neighbour stood still now and then

**Found by** a tester, on real processes. One node was killed, and its neighbour was stopped for 1 s every 30 s, as in a collection of garbage. After 153 s nothing was being copied, although a node should be given up after 45 s.

**Cause.** Just after a pause, a node rightly draws no conclusion from the others' silence. But it also forgot since when they had been silent, so each pause began the 45 s again.

**Fix.** A pause neither begins an absence nor ends one. Only hearing from the absent node ends it. A node still gives nobody up until it has listened for a moment after its own pause.

**Test.** `MoveTest.aDeadNodeIsReplacedAlthoughItsNeighboursStandStillNowAndThen`. The test after it shows that a node which returned during a long pause is kept.
