# The scrubs of voters and bookies read the page cache

**Found by** reading. Tercet's own files are dropped from the page cache before a scrub reads them, but ZooKeeper's and BookKeeper's were not. On a machine with spare memory,
damage on the device would have stayed hidden until the next reboot, which is just when those files are needed.

**Fix.** Each scrub of a node's storage first drops the voter's files and the bookie's entry logs from the cache. Ledgers are scrubbed on a schedule of their own, so what they read
came from the device after the last such drop.

**What is left.** The bookie's index is read through RocksDB's cache, and its journal is not scrubbed. So status can say `redundant` over a copy that would not outlast a restart.
`IndexScrubTest` shows that, and is expected to fail. Turning the cache off would cover only the index's table files. The newest 4 MB of the index are in memory and in RocksDB's own log, which is read only at a start, so a check would have to flush those first.
The documents also named the newest file of a tally's log, but `TableScrub` drops that from the cache like any other.

**Held by** `ColdStartFaultsTest.aScrubDropsWhatIsToBeReadFromThePageCache`, which checks which files are dropped. No test damages a device underneath a cache.
