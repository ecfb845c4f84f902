# `accept-loss` failed with "has another writer"

**Found by** `LostLaneRecordsTest.anErasureThatIsGivenUpIsNotListedAsDone`, after other changes had shifted its timing. Nothing was lost.

**Cause.** The nodes of a lane that has lost its end keep trying to take it over. The command tells them to stand back, but a takeover that has already begun goes on, and can fence the command's own.

**Fix.** The command takes the log over again, within the time for which the others stand back.

**Test.** That test, which is unchanged. It meets the case only with today's timing.
