# A rewrite began without room to finish

**Found by** reading, and then reproduced in `RewriteTest`.

**Cause.** Ingest stops while 512 MB are still free, but a shard file can be larger, and several are rewritten at once. A draft that did not fit filled the disk that the voter and the bookie share, was deleted, and began again a second later.

**Fix.** A rewrite first asks for free space. It needs room for all drafts under way, and for its own size again, up to 256 MB. Otherwise it waits, as it did after a failed write.
