# Accepting a lane's loss halted the nodes, or did nothing

Three runs had one root.

- After a power loss that cost both disks of a lane's end, status advised retiring a site. All the remaining nodes then halted with `has computed other changes than it had logged`.
- A site was lost, and 5 s later a disk. An older segment of a lane had no copy left, and T stayed frozen whatever the operator did. Status named no remedy.
- A lane's site and its partner were both lost and retired. The lane was "failing over" for ever.

**Found by** a tester, on real processes.

**Cause.** A retirement excused the lost end of a log, and its epochs were then served as empty, although some replicas had counted their edges. One epoch had two contents. Any other loss had no remedy at all.

**Fix.** Every loss that holds T back is named in status, and a retirement accepts none. `tercet accept-loss LANE` does. It takes the log over while all nodes stand back, and asks each how far it has counted and read.

- The lost epochs that nobody has counted are empty from then on. Buffers that hold them are emptied first.
- Those that somebody has counted keep their edges, and the lane never serves them again. A replica that lacks them copies them from another, so every duty must have them.

The command prints the stamps that are lost. Their receipts are void, so a resend is saved again, and look-ups say that they cannot tell instead of 404.

**When it refuses.** After a power loss, one duty may have logged an epoch that another has forgotten. The edges that the second needs then exist nowhere, and answers that included them may have been given. No state is true to those answers, so the command refuses, and names the restore.
The same follows if power is lost in the seconds after an acceptance, before the last counted epochs are on disk at two sites. It also refuses while a node that is not retired does not answer.

**Test.** `LostLaneRecordsTest` and `LostLaneEndTest` carry out each remedy, and the refusal.

**Cost.** There is one more command and route. A retirement no longer ends this wait by itself, and where it used to go on with sites that might disagree, a backup may now be needed.
