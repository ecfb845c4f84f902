# A node went on running after a rollback had been proved

**Found by** `RolledBackRegistryTest`, when another change gave it a new course.

**Cause.** Each node looks for the alarm in the registry every two seconds, and halts if it is raised. The first voters that halted took the quorum with them, so the others could no longer look, and went on showing the older T.

**Fix.** A node that sees the alarm tells every other node before it halts, and they halt too.

**Test.** `RolledBackRegistryTest.soDoesOneThatWasDownWhenTheCopyWasTaken`.

**Cost.** There is one more kind of call between nodes.
