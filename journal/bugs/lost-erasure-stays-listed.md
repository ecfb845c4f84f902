# An erasure that was lost with its lane stayed listed as done

An erasure was acknowledged, every copy of its lane's end was lost, and an operator ran `tercet accept-loss`. The subscriber was still in the graph, but `tercet erasures` counted the erasure as done.

**Found by** a tester, on real processes.

**Cause.** Accepting a loss voided the lane's receipts, but not the registry's list of erasures, which did not say which lane had saved each.

**Fix.** Each entry names its lane. Whoever reads the list holds it against the lanes' accepted losses, so no crash can come between the two. A lost erasure is given under `lost` instead of `erasures`.
`tercet erasures` counts it until the number is erased again, and still exports it, so that a restore [carries it out or reports it](restore-passed-over-a-lost-erasure.md). An entry of format 5 has no lane, and counts as lost if any lane has lost its stamp.

**Test.** `LostLaneRecordsTest.anErasureThatIsGivenUpIsNotListedAsDone`, `ErasureListTest.onlyTheErasuresOfTheLaneThatLostThemAreLost` and `ErasureFileTest.aLostErasureIsExportedAndCountedUntilItIsMadeAgain`.

**Cost.** Each entry is about 20 bytes longer, and reading a page also reads each lane's document in the registry.
