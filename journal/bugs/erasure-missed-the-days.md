# After a restore, an erased number stayed in the days

**Found by** two testers, apart from each other, on real processes. A number's edges expired, a backup was taken, and the number was erased. After the restore, `tercet erase --again` said that there was nobody to erase, and exited with 0. The number was back in the export of the days, and after one more call the week's surges showed what it had closed before its erasure.

**Cause.** The list of erasures has only fingerprints, so the command must read every number that the cluster holds. It read the subscribers and the alerts. The days came later than the command, and keep a number for 31 days after its last edge.

**Fix.** `RepeatedErasures` reads the days too, and treats a number that it finds only there like one with edges. If its erasure came before the backup, its days are from a later use of the number, so the command names it and does not erase it unasked.

**What it costs.** The command reads one more table, with a row for each number and day on which it closed a triangle. That is up to 31 times the rows of the subscribers, and has not been timed at the real size.

**Held by** `ForgettingCommandsTest.aNumberOfWhichOnlyTheDaysAreLeftIsErasedAgain`.
