# The Kafka source created a mistyped topic

With `--topic cals`, the brokers gained an empty topic of that name, and the source printed "0 records acknowledged" for ever.

**Found by** comparing the source with the defaults of Kafka's consumer.

**Cause.** `allow.auto.create.topics` is true by default, and a topic that the brokers did not know counted as one that they could not describe yet.

**Fix.** That setting is always false. A topic that the brokers deny for 3 s ends the source, with `not_found` if it never had one, and otherwise with `history_gone`.
Topics that are written to, for dead letters and alerts, are still created where the brokers do that.

**Test.** `PollLoopTest.aMistypedTopicIsNotCreatedAndEndsTheSource` and `aTopicThatIsDeletedEndsTheSource`, and `KafkaSourceTest` with a real broker.
