# The Kafka source stopped when its group had dropped it

With `group.protocol=consumer`, a source that its group had dropped could exit with 2 and `The coordinator is not aware of this member`. Nothing was lost, but nothing more was read until somebody started it again.

**Found by** a code review. It was shown with a real broker, by removing the source from its group. A long pause drops it too, but in 13 pauses of the source or the broker, a heartbeat always noticed first.

**Cause.** Under that protocol, the brokers give the group's offsets only to a present member. The source reads them every 10 s, and took every failure but a timeout to be final.

**Fix.** An unknown member and a stale member epoch count as a timeout does, also in a poll (`GroupOffsets.throwUnlessPassing`). The source cuts no new batch until the consumer has joined again, which it does by itself.

**Test.** `PollLoopTest.aSourceThatItsGroupHasForgottenSendsNothingUntilItHasJoinedAgain`. With the real broker, the source then went on, and the count was exact.

**Cost.** None.
