# The Kafka source read without a bound while it could send nothing

While the brokers gave messages, but not the group's offsets or the topic's id, the source kept reading into its heap.

**Found by** a code review. It was shown in a test, and not with a real broker.

**Cause.** The source paused only when Tercet refused a batch, or 32 batches were in flight. While it waits for the brokers it cuts no batches, so neither happened.

**Fix.** It also pauses its partitions while it waits for the brokers (`PollLoop`).

**Test.** `PollLoopTest.nothingMoreIsReadWhileTheBrokersCannotSayWhatMayBeSent`.

**Cost.** None.
