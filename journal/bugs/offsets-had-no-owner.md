# Any producer could move or spoil the Kafka source's offsets

One empty batch from another ingest token made the source pass over 1,000 messages. An offset that the source could not read, even in another group, kept it from starting. By reading, twenty batches could push all of a lane's offsets out.

**Found by** three testers, on real processes with a real broker.

**Cause.** Offsets were a second kind of a batch's identity, and had got none of the guards of the first.

**Fix.** Each token's name has offsets of its own, and a share of the lane's table. The source follows those of its own name, or of the name in the group's commit, and ignores what it cannot read. Offsets of format 11 stand for every name until it has its own. [The design](../kafka-replays.md#whose-offset-is-it) has the options.

**Tests.** `OffsetsTest.anotherNameMovesOnlyAnOffsetOfItsOwn` and the three around it, and `ReplayTest.anotherTokenNeitherMovesNorSpoilsTheGroupsOffset` and the two after it.

**Cost.** It needs format 12. Sources of one group with tokens of different names are no longer fenced from each other. Another token can still make the source check messages against the erasures, by claiming to have read them.
