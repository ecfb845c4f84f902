# One large malformed message stopped the Kafka source for good

A message of 1.3 MB, which the broker had taken compressed, had one bad line. Every start ended because its dead letter was too large.
And without a dead-letter topic the source hung instead of ending: it had sent nothing after 150 s.

**Found by** a tester, on real processes.

**Cause.** Dead letters were not compressed, and had the producer's limit of 1 MB. After a send had blocked for a minute and failed, the source went on to the next.

**Fix.** Dead letters are compressed, and one that is still too large is halved until its pieces fit. The first send that fails for any other reason ends the source.

**Test.** `PollLoopTest.aDeadLetterThatIsTooLargeForItsTopicIsKeptInPieces` and `theFirstDeadLetterThatFailsEndsTheSource`.
