# `erase --again` with too late a stamp left an erased number in the graph

An older backup was restored, and the newest one's watermark was given as `--since`. The command said that the number was erased before the backup, and exited with 0.

**Found by** a tester, on real processes.

**Cause.** The operator had to supply a stamp that the cluster knows, and nothing compared the two.

**Fix.** The cluster's first stamp is the default, and a later `--since` is refused. A cluster that was never restored takes only `--since 0`.

**Test.** `ForgettingCommandsTest.noErasureAfterTheRestoredBackupIsPassedOver`.

**Cost.** None.
