# A drill's alert in the topic hid all of a restored cluster's

The real cluster had once been restored, and a later drill wrote one alert to its Kafka topic. From its next start, `tercet alerts --to-kafka` sent nothing more, without a word.

**Found by** a tester, on real processes.

**Cause.** A restored cluster resumed after the topic's last id, whoever had written it. A later restore has higher ids.

**Fix.** Another cluster's id counts only [if this cluster has that alert too](drill-hid-inherited-alerts.md).

**Test.** `AlertTopicTest.aRestoredClusterDoesNotResumeAfterTheAlertOfALaterDrill`.
