# Retention could not be turned off after seven changes

While edges were left from seven settings, `tercet retention 0` was refused, and so was a longer window. An operator whose seventh setting was too short could not stop the edges from leaving.
After a leap of wrong clocks, the remedy that status names was refused in the same way. The cluster's own changes of pace can take six of the seven.

**Found by** a code review. It was shown on the simulated runtime.

**Cause.** An edge's age names one of seven slots. Ages stay while retention is off, so no slot becomes free, and turning it on again needs a slot that no old age names.
The cluster refused to turn retention off unless it had such a slot. That put a setting above the edges, which cannot be brought back.

**Fix.** With `--yes`, retention is turned off although no slot is free. Without it, the command says what that would cost, and with it, what it has cost. A change that is refused for want of a slot names this remedy.

A slot is never used again after that, since its old ages would make edges leave early. Keeping one more slot in reserve would only put the same choice off until retention had been turned on again.

**Test.** `LeapTest.retentionCanBeTurnedOffAfterALeapAlsoIfNoSlotIsFree`. `RestoreTest.restoredEdgesCanBeErasedAndStayForOneWindowAfterTheBackup` restores a backup without ages into a cluster with retention.
`ForgettingCommandsTest.turningRetentionOffWithoutAFreeSlotSaysWhatItHasCost` checks the command's words.
On real processes, a seventh setting of 40 s was taken back without an edge leaving, and a backup of that cluster was restored with retention on.

**Cost.** After such a command, retention can be on again only in a cluster that is restored from a backup.
