# On one lagging voter's word, an old disk rolled the registry back

Of five voters, one was paused while another moved to a new machine. Then a third was paused, and a token was revoked. The three that had that write died, and the moved one was started on its first machine again.
It voted at once, and formed a quorum with the two that woke up. The revoked token worked again.

**Found by** a code review, and then seen on real processes.

**Cause.** On the first machine, the disk and [the voter's memory](restart-beside-an-absent-voter.md) agreed. That proves nothing if the voter has run elsewhere since, so the voters that have kept running must confirm the memory's token.
But one such voter was enough, although it could have missed the move.

**Fix.** Enough voters hear of a move before the voter runs, and enough are asked to include one of them.

- The word of one voter is enough only up to four seats. With five it takes two, and retired voters do not count (`Voter.isRemembered`).
- A voter joins only once the others have committed that its other memories are out of date (`VoterMemory.revokeOthers`). Its new token used to be written only after it had caught up.
- A cold start commits nothing first. So a voter's question carries its token, and a running voter that has been asked with another no longer confirms the one that it knows. That left out voters that were waiting, and [took a second fix](waiting-voter-forgot-a-move.md).

**Test.** `MovedVoterTest` has a case for each rule, with real voters.

**Cost.** If only one of five voters has kept running, those that have restarted wait until four are up, as after a loss of power. Joining takes one more read of the registry, and, if the machine has restarted, a write for each attempt.
The question has one more field, which earlier builds of format 8 ignore.
