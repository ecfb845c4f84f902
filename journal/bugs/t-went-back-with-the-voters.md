# T and the count went back with the voters

All nodes stopped, and the voters' folders were put back from copies that were a minute old. Default answers then went back by 58 s, from 240 triangles to 120, and no node stopped.

**Found by** a tester, on real processes.

**Cause.** [The only check](rolled-back-registry.md) compared ledger numbers. Nodes without ledgers passed it, answered at the old T, and drew numbers until the other nodes' evidence was gone too.

**Fix.** Every node is a `Witness`. Once a second it writes its own document in the registry, and then notes that version on its disk. A node whose note is ahead of its document halts, or refuses to start.
That comes before its bookie opens, and before its voter gives up its state for the quorum's, since those two may hold the last copies.

A number that all nodes move on, such as T, would not do: the nodes that start first would wear the evidence away again. The document also lists the node's last starts, each with a random token.
So a node that has run on the older registry is kept out once the newest disks are back, although its numbers look merely old.

A node that has proof also leaves its name in the older registry (`RollbackAlarm`). That stops the nodes whose own disks went back as far, or are empty.

**What is left.** Until then those nodes cannot know: to them it is an ordinary start after a power loss. A rollback of the last second or two is missed as well. To close that, every answer would have to wait for a sync.

**Test.** `RolledBackRegistryTest`, and `ColdStartFaultsTest.aNodeWhoseOtherFilesAreAheadOfTheRegistryLeavesItsStorageAsItWas`.

**Cost.** Each node makes one write to the registry and replaces one small file every second, and reads one document every two. Above 100 nodes it does so less often.
