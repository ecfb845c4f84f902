# Applying the erasures after a restore took later records too

A number was erased, was given to somebody else, and had 20 new contacts in the backup. After a restore, `erase --again --since 0`, which the runbook advises when old records were sent again, erased those too.

**Found by** a tester, on real processes.

**Cause.** An erasure is applied again at the present stamp, so it takes whatever the number has by then.

**Fix.** Edges that are in the backup may exist nowhere else. So a number that was erased before the backup is erased again only if the cluster can show that it had no edge in the backup.
Otherwise the command lists it, does the rest, and fails.

Records that were sent again after the restore have new stamps, so nothing in the cluster can tell which side of the erasure they were on. But the operator has them.
The command prints each number with the stamp of its first erasure, and the runbook has a last step that sends the later ones once more. That step is by hand.

**Test.** `ForgettingCommandsTest.aNumberThatIsInTheBackupAlthoughItWasErasedEarlierIsNotErasedAgainUnasked`.
