# Kafka topics as they come

The source had been tested only with messages that its own tests wrote. Given what Confluent's serializers write, it [threw five kinds of topic away](bugs/kafka-threw-good-topics-away.md) and [misread a sixth](bugs/kafka-used-another-contexts-schema.md).

## Whose client

Confluent's own client would have been the first choice. But it is published in Confluent's repository and not in Maven Central, from which the build takes everything. So its licence did not come into it.
The source has its own: `SchemaId` for the framing, `RegistryClient` for requests and retries, `SchemaRegistry` for contexts and references, and `RegistryDecoder` for the cache.
They were checked against the server's published source and against stand-ins, and never against a running registry.

A schema is kept for good, and so is the finding that it is of no use. That the registry lacks one is kept for only a second, since it may be on its way from another registry.

## Which schema

The first guess was to do as Confluent's client does, and send `?subject=TOPIC-value` with the id. The server's source shows why that is too little:

- Older versions return the default context's schema whenever it has that id, whatever the subject.
- Newer ones fall back on it if no context has the subject, as with subjects that are named after records, or a topic that was renamed in mirroring.
- The same subject may be in two contexts, as when one site's registry is linked into another's.

For most consumers a wrong schema is an error or a wrong row. Here it is an edge that cannot be taken out. So the source lists the contexts, asks each for the id, and keeps those that have it under a subject of the topic.
It goes on only if what remains is one schema. That costs up to two requests for each context, once for each id. A registry that has no contexts is asked as Confluent's client asks it, and one that forbids their listing stops the source.

One case is left: a registry that is simply the wrong one, and has a schema of the same shape and field names under that id. The subject cannot tell, since a topic may rightly use another's schema.

## When to stop

`ingest` fails a file in which most lines are bad. A topic has no end, and a quiet one arrives a message at a time, so "most" needs a definition. These were thought through, and only the last was built:

| Rule | What goes wrong |
|---|---|
| Most of one slice | One bad message on a quiet topic is a whole slice, and stops the source for good |
| Most of the first N, committing meanwhile | A supervisor restarts the source, and each run throws N more away |
| Commit only up to the last good message | A few bad messages at the end of a healthy topic never reach the dead letters |
| Hold a topic while its bad messages lead, and stop if that lasts | See below |

`MessageReader` keeps the lead of the good messages over the bad, for each topic, capped at 1,000. A topic is in doubt while it has given only bad messages, or they lead by five. Nothing of it is sent or committed then.
The source stops after 1,000 messages in doubt, or after 5 s if the lead is five or more. The 5 s are there because partitions are fetched in any order.

So a topic that is misread from the start loses nothing, however often the source is started. After a change of format the good messages' lead has to be used up first, and a smaller cap would let
a burst of messages from one short code stop a healthy source. So a long run of bad messages goes to the dead letters, but [is not committed](bugs/kafka-threw-good-topics-away.md) before the next good one. The price is that up to four bad messages at the start of a run wait for a good one. Tombstones count for neither side.

Messages used to be parsed after their slice had been named in the group's offsets. The verdict could have come there too, but a named slice that is read again hours later [ends the source](bugs/kafka-replay-undoes-an-erasure.md), since the site
no longer knows whether it was saved. Mending an option on Monday would then have needed a reset of the offsets. So messages are now parsed as they are polled, in parallel, and what is already in flight is finished before the source stops.
