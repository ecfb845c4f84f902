# The Kafka source passed over messages when a log went back unannounced

The source showed a lag of 0, and messages that were in the topic never reached the graph. Two testers found five ways to that, on real processes with real brokers.

| What happened to the brokers | Why Kafka's consumer did not tell |
|---|---|
| One was put back from a copy of its disk | It gave the same leader epoch out again. If its epoch was lower than the source's, the consumer waited for ever instead |
| Two replicas led in turn, by unclean elections | The one that returned answered with the end of an earlier epoch, which lay beyond the position. Lost messages that came back with it were also saved again, and undid an erasure |
| An end was lost just after another, or after a reset | The position had no epoch, so nothing was checked |
| An end was lost while the source was paused | The consumer checked its position, and then handed out what it had fetched ahead from the old leader |
| An end of dead letters was lost while the source was stopped | Only the end of the good messages had an epoch, so new bad ones passed for those that had their letters |

**Cause.** The source knew a log only by offsets and epochs, and left the comparison to the consumer.

**Fix.** A place has a `Trail`: 20 bits of a hash of its last message, and the same for the first of that epoch and for the last of the epoch before. `Fetcher` reads the last one again at each start, at each new epoch and after 3 s of silence. If it differs, the source goes back to the epoch before, and stops if that differs too. A cut that the brokers report is trusted only if the epoch's first message is the same, since a restored broker that restarts again reports one in the epoch that it gave out twice. A place without a trail takes one from the messages before it. The place also remembers which messages were lost, and the epoch of its dead letters. [The design](../kafka-replays.md#is-it-the-same-log) has the options.

**Tests.** In `ReplayTest`, `brokersThatArePutBackFromACopyStopTheSourceUntilItIsReset` and the six after it, and `PollLoopTest.messagesThatTakeTheOffsetsOfLostDeadLettersAreNew`.

**Cost.** A quiet partition's next message waits for one more fetch, which is half a second with Kafka's defaults.
