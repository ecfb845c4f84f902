# The webhook never got some verdicts

**Found by** a tester, on real processes. While the receiver was down, one alert was judged and reopened 24 times. Only 19 messages came, and the only `fraud` was not among them.

**Cause.** An alert kept its first event and its latest 19, whether or not they had been delivered.

**Fix.** An alert keeps all its events. The bound is now a refusal: a verdict cannot be changed once its alert has had 1,000 events. Keeping only what the webhook had not taken would not have served Kafka and HTTP, whose positions the cluster does not know.

**Test.** `AlertsTest.aReaderThatIsBehindGetsEveryVerdict`.

**Cost.** Each event takes a few bytes in every node's index.
