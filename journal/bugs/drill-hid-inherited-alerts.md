# A drill's alert hid the alerts of a backup from Kafka

A drill wrote one alert to the real topic. The real cluster raised two more, and was backed up, lost and restored before they were forwarded. `tercet alerts --to-kafka` never sent them.

**Found by** a tester, on real processes.

**Cause.** The command resumed after the topic's last id. A drill numbers its alerts from the time of its restore, which is above every id that the restored cluster had inherited.

**Fix.** Another cluster's id counts only if this cluster has that alert too. If a partition ends with any other, the whole topic is read to find where to resume.

**Test.** `AlertTopicTest.norAfterThatOfAnEarlierDrill`, and `itResumesAfterTheLastAlertThatItsOriginOrItselfHasSent` for the reading of the whole topic. No test covers how the command collects the inherited ids from the feed.

**Cost.** On a restored cluster, the command reads the feed of alerts once when it starts, and after a drill the whole topic.
