# A full disk made a bookie drop acknowledged entries

**Found by** filling a 400 MB tmpfs under a bookie that was taking appends, then freeing it. An entry that had been
acknowledged and read back was UNSURE from then on. Both copies can meet a full disk at once, so this could lose data.

**Cause**, in BookKeeper 4.18.2's `DbLedgerStorage`. A flush swaps two write caches and writes out the full one. If that
fails, the entries stay in the swapped-out cache. The next flush sees that the current cache is empty and reports success,
and the journal's mark moves past entries that are only in memory. A shutdown flushes twice, which is enough.

**Fix.** In `FailStopStorage` every flush after a failed one fails too, so the mark stays. Once there is room the bookie
starts again and replays its journal. In the same trial, the entry was found, and appends were taken, about 1 s after the space came back.

**Kept as** `LedgersTest.anEntryThatCouldNotBeFlushedIsKeptInTheJournal`, which fails without the fix.
