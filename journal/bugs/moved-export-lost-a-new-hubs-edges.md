# A moved export lost a new hub's edges, and one page of it could end a node

**Found by** a tester, on real processes.

Four subscribers became hubs during an export of ages, which was then moved on. A reader that applied the rows in their order lacked 86,669 of 280,015 edges.
And after a load of 7 million edges, one page of changes with a limit of 1,000 ended its node with `OutOfMemoryError`.

**Cause.** Parts listed their changes one after another, so an entry's arrival in one part came before its departure from the next. A page looked at its limit only after each 32nd of its time.

**Fix.** Each part lists what each epoch has done to each edge, in the order of epoch and edge. That order is the same on every replica, so a page can end anywhere. The lists of a duty's parts are merged, and an entry that has only moved between them has then not left.
An edge whose date changes is listed as leaving and arriving, so that readers who count the rows, as a backup does, still get the right sum.

| Option that was not taken | Why |
|---|---|
| Leave moves out | An entry that moves into a stretch that the export has passed would never be listed |
| List all departures first | An edge can arrive and then leave |
| End a page only after an epoch | An epoch can have millions of changes |
| Never pass the limit | We built this first. Each page reads its epoch whole, so 7 million edges in pages of 1,000 were not listed after eight minutes. A page now finishes its epoch, up to 32,768 edges |

**Cost.** It takes a new call. Until format 10 is finalized, a move within one part uses the old one, whose page ends after the epoch that fills it.
A move over several parts was at first refused until then, which a tester showed to stop readers that had worked. It now uses the new call, which any upgraded replica serves. An old node cannot go on with such a move, and a new node refuses one that an old node has half listed.
An entry that moves to a stretch that is still to come, or to another share, is withdrawn with a `last_seen` of -1, and is listed again there.

**Test.** `MovedExportTest.rowsOfAgesAppliedInTheirOrderGiveTheGraphAfterHubsHaveTurnedAndDatesHaveFallen` and `OldDataTest.anExportOfAgesIsMovedOnOverSeveralPartsBeforeTheUpgradeIsFinalized`.
