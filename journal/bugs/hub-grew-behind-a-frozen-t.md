# A hub that grew during an outage was erased in one step

An erasure took one step for every 25,000 contacts that its numbers had at T. A hub that had grown behind a frozen T thus left in one epoch, which a heap may not hold.

**Found by** a code review.

**Cause.** `Eraser` asked for the contacts as a client does.

**Fix.** `ErasureSteps` asks for them at the newest epoch that the tallies have, which goes on while a site is away. If the lanes are over 15 s ahead of the tallies too, it takes a step for every 4 MB that they hold.

**Test.** `UnpacedWorkTest.aHubThatHasGrownBehindAFrozenTIsErasedInSteps`.

**Cost.** While counting is far behind, the erasure of an ordinary number may have a later `done`.
