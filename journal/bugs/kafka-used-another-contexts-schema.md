# The Kafka source read messages with another context's schema

Eight calls that make five triangles were saved as four false edges, from the callees to the switch's own number.

**Found by** giving the source messages that Confluent's own client had written, with a stand-in for the registry.

**Cause.** Each of a registry's contexts numbers its schemas from 1. The source asked for an id alone, and got the default context's. Avro has no tags, so any schema of the same shape reads a message without an error.

**Fix.** The source asks every context for the id, and takes the one that has it under the topic's subject. If different schemas remain, it stops and asks for the context. [The design](../kafka-topics-as-they-come.md#which-schema) says why it is not enough to name the subject.

At first a source that was forbidden to list the contexts took the registry's own choice, which could give the same false edges. It now stops and asks for the context too.

**Test.** `SchemaRegistryTest.aSchemaOfAnotherContextGivesNoFalseEdge`, and the two after it.

**What cannot be mended.** A message names its schema only by a number, and not its registry. If the source is given another registry, which has a schema of the same shape under that number and the topic's subject, it sees just what it would see if that schema had written the message. No test of that could ever pass, so it belongs to the fault model. A GUID in place of the number rules this out.
