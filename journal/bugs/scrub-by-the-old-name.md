# Scrubs read new shard files from the page cache

**Found by** a review of the storage, with `strace`. A shard file keeps the handle of its draft, and the handle dropped the draft's old name from the cache. That failed, and said so only at DEBUG.
So a file written since the node started was verified from memory. The simulated disk drops by handle, and could not show it.

**Fix.** `FileDisk` tells each open file its new name, and a drop that fails is a warning. A tally's scrub now also drops its newest log file and its quiet mark, since on a quiet cluster those are never replaced.

**Held by** `DropCacheTest`, which asks the kernel whether the pages have left.
