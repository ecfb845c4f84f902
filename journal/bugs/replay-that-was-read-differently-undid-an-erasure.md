# A Kafka replay that was read differently undid an erasure

A source saved 20 calls of a number and was killed, and the number was erased. The next source could read one more message of that slice, through a new option or a schema that had arrived. All 20 calls came back.

**Found by** a tester, on real processes.

**Cause.** The batch differed from the one under its name, and a conflict was taken to mean that it had gone in halves.

**Fix.** A slice's content also has a checksum of the records that were read from it. If the messages are the same and the records are not, an acknowledged slice is not sent again, since each of its messages is saved or a dead letter.

**Test.** `PollLoopTest.acknowledgedMessagesAreNotSentAgainIfTheyNowGiveOtherRecords`.

**Cost.** Such a slice is not looked up a second time.

## The other ways to a new stamp

That left a slice whose acknowledgement was not yet committed, since part of it may be unsaved. Three more cases had the same end: messages that survive a compaction or a lost tail [beside changed ones](kafka-source-trusted-offsets.md), a replay at another site, and a replay after the site has forgotten the batch. The first three could undo an erasure, and the last stopped the source until an operator stepped in.

**Cause.** Only the first stamp kept a replay from undoing an erasure, and that cannot always be had.

**Fix.** For such a slice the source asks `GET /v1/erasures/among`, and leaves out the records of each number that has been erased since the slice was cut. At first it went by the messages' timestamps, and dropped those records. Now [it keeps such messages in the dead letters](offsets-that-went-back-undid-an-erasure.md). The other records are repeats, which change no count. The offset's metadata names the site, and how far such messages reach, so that this outlasts a second crash.

| Option that was not taken | Why |
|---|---|
| Take fewer messages in the same offsets for a compaction, and skip them | A lost tail with new messages can look the same, and those would be lost |
| Answer a producer's token about the numbers that it names | It was built first. A stolen token could have searched for every erased number, a thousand at a time |
| Let the node leave the records out | The receipt's hash would have to ignore that, which changes the lanes. Otherwise a conflict tells who was erased |
| Let producers read the list of erasures | Its hashes can be searched for every possible number |
| Check every replay | A batch that has lost a record no longer matches its receipt, so ordinary replays would lose their first stamps |

**Tests.** `PollLoopTest.whatACompactionHasLeftBringsNoErasedNumberBackEvenAfterASecondCrash`, and the one after it.

**Cost.** A producer's token learns only when the last erasure was. If the messages could undo that one, its source stops, and needs an operator's token until it has caught up. Such a replay waits while there is no quorum. Under retention, its edges stay longer by the time that the source was down. An erasure in the moment between the question and the batch is still undone, as it is by any message that is on its way, so the manual's rule stands: erase a number once the group has committed past its last record.

**Since.** [The cluster keeps the offsets](../kafka-offsets.md), which has replaced this fix. `ReplayTest` has the cases.
