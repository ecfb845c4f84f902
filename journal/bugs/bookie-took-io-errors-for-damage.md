# A bookie took passing I/O errors for damage

**Found by** reading, after the same mistake had deleted first-seen logs. The bookie made it three times:

- Any failure to read an entry was answered with "unsure". Two such answers end a ledger, so a moment without file descriptors at both
  bookies could cut acknowledged entries off a lane.
- Any failure to open its files set them aside, unless the disk was full.
- The next such failure deleted what had been set aside before.

**Fix.** Only a known complaint about stored bytes counts as damage (`BookieErrors`). After anything else a read fails and is made again,
and an opening is tried again. Folders that are set aside stay until no ledger from their time is in use.

**Three wrong guesses:**

- *I/O errors can be recognised, and the rest is damage.* The first fix did that, and passed its tests. Then ten real nodes had no file
  descriptors for 4 s. Their hosts files could not be opened, Java remembered the failed look-up for 10 s, and BookKeeper's opening failed with
  `UnknownHostException`. The three bookies that were examined had set their files aside twice, and all ten nodes stopped. Now the unknown is retried.
- *The cause is always there.* BookKeeper calls an entry log that it cannot open missing, and drops the reason. The bookie now looks
  whether the file exists.
- *An opening can simply be tried again.* A failed one leaks BookKeeper's caches and keeps RocksDB's lock, so every later one failed
  too, until the process had no direct memory left. The bookie now waits until it has descriptors, room, its address and readable files. After three failed
  openings the node stops, and is started again.

**Damage had its own trap.** BookKeeper allocates as much memory as a stored length asks for, in its journal and in its entry logs, and a node
exits when it runs out of memory. One flipped bit could have stopped a node at every start. `JournalLengths` and `BoundedAllocator` prevent that.
A throwaway test then flipped a bit in, truncated or deleted a random file of a real bookie 153 times. It always started, and gave each entry right or "unsure".

**Also missing:** nothing read a ledger back while it lay unused, and receipts lie there for two hours. Each log's writer now has both bookies
verify their copies where they lie, past the read cache, so no entries cross the WAN. A damaged copy is replaced entry by entry from
whichever bookie has the entry.

**Kept as** `IoErrorTest` with real nodes; `LedgersTest.anIoErrorIsNotTakenForDamage`, `aDamagedLengthDoesNotExhaustTheMemory` and `aScrubFindsDamageThatTheReadCacheHides`, and
`ReplicatedLogTest.aScrubRepairsEachCopyFromTheOther`.
