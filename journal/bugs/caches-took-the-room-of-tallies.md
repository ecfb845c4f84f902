# After a start, the caches took the room of tallies that were still loading

A node of 1 MB passed its budget by 6% for under a second after a power loss.

**Found by** `MemoryTest.norDoesAPowerCutDuringTheMovesThatFollow`, when other changes gave it a new course.

**Cause.** The caches were sized while the tallies were still empty. Only growing deltas made them give way at once, so they kept that room until their next upkeep.

**Fix.** They also give way at once when the node is over its budget and the graph's share has shrunk since they were sized. That is checked after each epoch.

**Test.** The test that found it.
