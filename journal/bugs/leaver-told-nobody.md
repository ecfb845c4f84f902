# A node removed itself and told nobody

**Seen** on a real cluster of four nodes. A voter had handed everything over in 3 s, but its successor began to vote only 30 s later.

**Cause.** The voter was also its site's leader, and wrote its own departure into the record. A new record is announced by the gossip of whoever knows it,
and this node stopped instead. The others found out at their routine read of the record. A first guess, that a failed scrub was being retried slowly, was wrong.

**Fix.** A node never writes its own departure. And a node whose compare-and-set fails now reads the record, which also covers a writer that crashes.

**That was not enough.** The test for it still failed: the leaver's neighbours heard other sites only through it, and those went on gossiping with it for as long as it replied.
So a node now gives up leading its site as soon as it is leaving, and gossip never goes to a node that the record does not list.
