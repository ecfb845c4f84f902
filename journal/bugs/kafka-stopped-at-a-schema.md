# One Avro schema stopped the Kafka source for good

One message's schema was only the name of another schema. Every start ended at it. Besides, readable messages became dead letters if an unrelated field had an odd name or default.

**Found by** a tester, with a real broker.

**Cause.** Avro's parser failed with an exception of another kind than the one that was caught. It also checked things that do not matter for reading.

**Fix.** Any failure to parse a schema makes the message a dead letter, and names and defaults are not checked.

**Test.** `MessagesTest.noSchemaEndsTheSourceAndAnOddFieldDoesNotSpoilOne`.
