# An interrupted resend leaves an alert out of Kafka

**This bug is open.** One partition of the alerts' topic lost its last message. `alerts --to-kafka` noticed, began to send everything again, and was killed after one event. Its next start never sent the lost alert.

**Found by** a tester, on real processes, who attacked the fix for a topic that loses its tail.

**Cause.** `AlertTopic` compares only the sum of the partitions' ends. One resent event makes that up, and the command then resumes after the highest position, which lies beyond the gap.

**What is left to try.** Number each resend in a header, and resume from the highest position of the latest. Nothing has been tried yet.

**Test.** `AlertTopicTest.aResendThatWasInterruptedGoesOn`, which is marked `@KnownBug`.
