# An interrupted resend left an alert out of Kafka

One partition of the alerts' topic lost its last message. `alerts --to-kafka` noticed, began to send everything again, and was killed after one event. Its next start never sent the lost alert.

**Found by** a tester, on real processes, who attacked the fix for a topic that loses its tail.

**Cause.** `AlertTopic` compared only the sum of the partitions' ends. One resent event made that up, and the command then resumed after the highest position, which lay beyond the gap. The same could happen if a loss showed in the middle of a page of events, since the rest of the page was sent first.

**Fix.** Each sending from the start is a *pass*, and every message has its number in the header `tercet.pass`. The command resumes after the highest position of the latest pass. It begins a new pass as soon as a message's offset shows a loss.

**Test.** `AlertTopicTest.aResendThatWasInterruptedGoesOn`.

**Cost.** Each message has one more header.
