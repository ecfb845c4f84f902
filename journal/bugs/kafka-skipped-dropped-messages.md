# The Kafka source skipped what the topic had dropped, without a word

While the source was stopped, the topic dropped 1,000 unread messages, as its retention would. The next start went on after them, committed every offset, and printed nothing.

**Found by** a tester, on real processes.

**Cause.** The source set `auto.offset.reset=earliest`, so Kafka's client moved on by itself.

**Fix.** The client never chooses an offset. The source stops when its next message is gone, and names the command that moves the offsets, which works once.
A group without offsets may be one that Kafka has forgotten, so it begins only at offset 0, unless the user's own settings say `earliest`.

**Test.** `PollLoopTest.messagesThatTheTopicDroppedUnreadEndTheSourceUntilItsOffsetIsSetByHand`, `aGroupWithoutOffsetsBeginsAfterDroppedMessagesOnlyIfItIsToldTo` and `noSettingLetsKafkaSkipMessagesByItself`.

**Cost.** After such a loss the feed waits for an operator, and so does the first start on an old topic.
