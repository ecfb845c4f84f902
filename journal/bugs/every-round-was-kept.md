# One small batch ran a duty out of heap, at every replay

**Found by** sending 57,600 records among 2,400 subscribers with 16,000 contacts each, to nodes with a heap of 512 MB. The batch was acknowledged.
Nodes at both of the duty's sites died again and again, and T did not move until they were given 2.5 GB.

**Cause.** A round of messages is limited to 8 MB, but a leader kept every round of the present epoch and of the last one, for a team mate that might start again.

**Fix.** A leader keeps two rounds, and queues two from each team mate. That is all that parts which go in step can need. A team mate that asks for an older round makes it rewind, as one that asks for an older epoch always did.
`ExchangeTest` fails without the change.

**Why it was missed.** The heap of a pass was measured without the class that sends its messages, and the simulation did not count bytes.
