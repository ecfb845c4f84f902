# A Kafka replay that was read differently undid an erasure

A source saved 20 calls of a number and was killed, and the number was erased. The next source could read one more message of that slice, through a new option or a schema that had arrived. All 20 calls came back.

**Found by** a tester, on real processes.

**Cause.** The batch differed from the one under its name, and a conflict was taken to mean that it had gone in halves.

**Fix.** A slice's content also has a checksum of the records that were read from it. If the messages are the same and the records are not, an acknowledged slice is not sent again, since each of its messages is saved or a dead letter.

**Test.** `PollLoopTest.acknowledgedMessagesAreNotSentAgainIfTheyNowGiveOtherRecords`.

**Cost.** Such a slice is not looked up a second time. One whose acknowledgement was not yet committed is still sent, since part of it may be unsaved, and a warning says from when to repeat erasures.
