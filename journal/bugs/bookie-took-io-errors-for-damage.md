# A bookie took passing I/O errors for damage

**Found by** reading, after the same mistake had deleted first-seen logs. The bookie made it three times:

- Any failure to read an entry was answered with "unsure". Two such answers end a ledger, so a moment without file descriptors at both
  bookies could cut acknowledged entries off a lane.
- Any failure to open its files set them aside, unless the disk was full.
- The next such failure deleted what had been set aside before.

**Fix.** ZooKeeper and BookKeeper throw `IOException` for both kinds of trouble, so `Folders.isIoError` goes by where it was thrown: the
operating system's refusals come from native methods, and complaints about contents come from Java code. After an I/O error a read fails
and is made again. Folders that are set aside stay until no ledger from their time is in use.

**Two wrong guesses**, both shown by the test:

- *The cause is always there.* BookKeeper calls an entry log that it cannot open missing, and drops the reason. The bookie now looks
  whether the file exists.
- *An opening can simply be tried again.* A failed one leaks BookKeeper's caches and keeps RocksDB's lock, so every later one failed
  too, until the process had no direct memory left. The bookie now waits until its index can be read before it opens it. After three failed
  openings the node stops, and is started again.

**Also missing:** nothing read a ledger back while it lay unused, and receipts lie there for two hours. Each log's writer now has both bookies
verify their copies where they lie, past the read cache, so no entries cross the WAN. A damaged copy is replaced entry by entry from
whichever bookie has the entry.

**Kept as** `LedgersTest.anIoErrorIsNotTakenForDamage` and `aScrubFindsDamageThatTheReadCacheHides`, and
`ReplicatedLogTest.aScrubMendsEachCopyFromTheOther`.
