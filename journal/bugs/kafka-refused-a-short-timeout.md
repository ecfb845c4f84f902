# The Kafka source did not start with a short timeout

With `default.api.timeout.ms=15000` in its `--kafka-config`, `tercet kafka` exited at once: "Failed to create new KafkaAdminClient". The same file had worked before. Nothing was lost, and no release had the bug.

**Found by** a tester, on real processes with a real broker.

**Cause.** [The fix for topics that are created again](kafka-skipped-a-recreated-topic.md) added an admin client, and gave it the consumer's settings. An admin client refuses a `default.api.timeout.ms` below its `request.timeout.ms`, which a consumer takes.

**Fix.** The admin client is not given that setting, since each of its calls has a limit of its own. Nor is it given `bootstrap.controllers`, which a consumer ignores, and which an admin client refuses beside `bootstrap.servers`.
Each of its other settings has the same type and range in the consumer, or in the producer of dead letters, which both get the same file.

**Test.** `PollLoopTest.settingsThatAConsumerTakesDoNotStopTheAdminClient`.

**Cost.** None.
