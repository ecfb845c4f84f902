# The scrubs of voters and bookies read the page cache

**Found by** reading. Tercet's own files are dropped from the page cache before a scrub reads them, but ZooKeeper's and BookKeeper's were not. On a machine with spare memory,
damage on the device would have stayed hidden until the next reboot, which is just when those files are needed.

**Fix.** Each scrub of a node's storage first drops the voter's files and the bookie's entry logs from the cache. Ledgers are scrubbed on a schedule of their own, so what they read
came from the device after the last such drop.

**The index and the journal.** That left the bookie's index, which is read through RocksDB's cache, and whose newest entries are only in memory and in a log that is read at a start. So status could say `redundant` over a copy that would not outlast a restart. Turning the cache off would have covered only the tables.

`IndexScrub` now opens both of the bookie's databases a second time, for reading, as a start would, and verifies every table. Files come and go meanwhile, so only what fails three times counts. On new damage the bookie starts again. It then serves just what a restart would leave, and the logs' own scrubs copy the rest anew. If the damage is in RocksDB's log, the entries in memory are first written to a table, so that none is lost. Setting the whole folder aside would have been simpler, but gives up every intact entry for one bad block.

The journal's records are needed only for the five seconds until they are in an entry log. But a damaged header could fail a whole replay, so it is now written again before one.

**Cost.** Each scrub reads the index, which has some megabytes. New damage stops the bookie for a second or two. Further damage to a table that is already known to be damaged can hide in the cache of 4 MB, as before.

**Held by** `IndexScrubTest`, and by `ColdStartFaultsTest.aScrubDropsWhatIsToBeReadFromThePageCache`, which checks which files are dropped. No test damages a device underneath a cache.
