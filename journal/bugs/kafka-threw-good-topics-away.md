# The Kafka source turned good topics into dead letters

Of five ordinary topics, every message became a dead letter. The offsets were committed, and the source ran on.

**Found by** giving the source messages that Confluent's own client had written.

| The topic | Cause |
|---|---|
| The numbers are in an Avro map | Its keys are `Utf8`, and a `String` was looked up |
| JSON with a schema | The id before it was not skipped |
| The schema's id is in a header, or is a GUID | Only a number in the value was looked for |
| The schema refers to others | They were not fetched. The failure was not kept either, so 1,000 messages made 1,000 requests |
| Text with `+4791234567` | It went to the parser of the HTTP API, which takes only digits |

The common cause is that nothing limited the share of dead letters. Besides, one reply of 429 from the registry ended the source.

**Fix.** All five are read, and so are decimals, arrays, names with dots and a byte order mark. For the kinds that nobody has thought of, the source [stops when most messages are bad](../kafka-topics-as-they-come.md#when-to-stop).

**A change of format.** If a topic changed its format midway, about 1,000 messages still went to the dead letters before the source stopped. Now, once five in a row are bad in a topic or a partition, they get slices of their own. These go to the dead letters at once, but stay unacknowledged, so a source with the right options saves them. They are committed once a good message follows, or after 5 s of quiet if they are fewer than 100. The first attempt held the dead letters back too, so a quiet topic that ended in six bad messages never showed them.

**What that fix broke.** A tester found three faults in it, on real processes.

| What happened | Cause | Now |
|---|---|---|
| After 1,100 bad messages in one partition, every restart stopped, though the running source had gone on | They were read again without the other partition's good ones | Bad messages of inherited slices end no source before those slices are compared, and are forgiven if they are read as before |
| A partition stalled for good behind a slow run | Its slices filled the offset's metadata, so the next good message could not be sent | Such slices are committed |
| A restart gave `history_gone` once the topic had dropped such a run | It was held until that partition's next good message | A good message anywhere in the topic ends the wait, once the run has paused for 5 s |

`PollLoopTest.norAtALongerOneThatAHealthyPartitionHadOutweighed` and the three after it cover these.

**One rule instead.** Holding the commit back had a price: if the topic dropped such a run meanwhile, the next start stopped with `history_gone`. A partition's [place in the cluster](../kafka-offsets.md) now has two offsets, one after its last good message and one after its last dead letter. Every start tries the messages between them again, and does not mind if they are gone. That replaced the holding, its timers and the inherited trust.

**Cost.** Over 2,000 bad messages in a row in one partition stop the source, even if the others are healthy.

**Test.** `SchemaRegistryTest`, `MessagesTest.textMayHavePlusSignsAndAByteOrderMark`, `PollLoopTest.aTopicWhoseMessagesAreAllBadEndsTheSourceWithNothingCommitted` and those after it.
