# New machines made the quorum of clocks too small

**Found by** reading. After a replan adds machines, a node hears their clocks by gossip before it has read the new record, above all if it was cut off meanwhile.

**Cause.** It counted the new clocks, but against the old number of machines. When three machines had grown to nine, two wrong clocks were a quorum. Two quorums then need not
overlap either, so the earliest possible time could lie after the latest, which `Math.clamp` refuses with an exception.

**Fix.** A site counts as having as many machines as the record lists or as were heard, whichever is more.

**Held by** `AgreedClockTest.twoWrongClocksAmongNewMachinesAreNoQuorum`. The old code put the earliest time an hour after the latest.
