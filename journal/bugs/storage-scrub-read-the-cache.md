# The scrubs of voters and bookies read the page cache

**Found by** reading. Tercet's own files are dropped from the page cache before a scrub reads them, but ZooKeeper's and BookKeeper's were not. On a machine with spare memory,
damage on the device would have stayed hidden until the next reboot, which is just when those files are needed.

**Fix.** Each scrub of a node's storage first drops the voter's files and the bookie's entry logs from the cache. Ledgers are scrubbed on a schedule of their own, so what they read
came from the device after the last such drop.

**What is left.** The bookie's index is read through RocksDB's cache, and its journal is not scrubbed.

**Held by** `ColdStartFaultsTest.aScrubDropsWhatIsToBeReadFromThePageCache`, which checks which files are dropped. No test damages a device underneath a cache.
