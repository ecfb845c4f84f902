# Bookies trusted a registry that had been rolled back

**Found by** asking what happens when most voters' disks are restored from backups. The voters agree with each other, so they start.

**Cause.** Nothing compared the registry with the bookies. A bookie deletes every ledger that the registry does not list, which would include all ledgers since the
backup, with both copies of their batches. Their numbers would also be given out again, and T would start from its old value.

**Fix.** Ledger numbers only grow. So before it takes appends, and before each garbage collection, a bookie checks that it holds no ledger whose number has not been given out
yet. If it does, the node stops and says so. At a start, this comes before the node answers anything. The check draws no number itself, or a node that is restarted again and again would wear
the evidence away. Only a ledger whose first entry passes its checksum counts, since a flipped bit in the journal can invent a number.

**What is left.** A rollback is missed if no ledger was begun since the backup, or if the bookies were rolled back too. Nodes without newer ledgers do start. They may answer at an old T, and
the numbers that they draw can overtake the evidence before the other nodes come up. To close that, every node [now keeps](t-went-back-with-the-voters.md) its own record of how far the registry had got.

**Held by** `ColdStartFaultsTest.aBookieRefusesARegistryThatHasForgottenItsLedgers`. No test covers the check in a bookie that is already running.
