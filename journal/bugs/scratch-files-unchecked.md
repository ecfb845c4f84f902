# One flipped bit in a scratch file gave a wrong answer

**Found by** a review of the storage, on real nodes. One bit was flipped in the scratch file of a spilled tally, and a subscriber in a graph without triangles was answered with 1,024.
Fingerprints cover the changes and never the table, so the next snapshot would have given that number a valid checksum. The index of changes that listings use had the same gap.

**Fix.** Both now use their scratch files through `Cells`, which keeps a checksum of every 64 bytes in memory and verifies it at each read. A tally that finds damage fails that question, which then goes
to another replica, and loads itself again from its own files. [The tally's page](../tally.md#memory) has the options and the cost.

**Held by** `CellsTest` and `TallyRepairTest.damageToASpilledTableIsNeverServedAndCostsOnlyALoad`.
