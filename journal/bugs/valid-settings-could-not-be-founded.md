# Settings that passed validation stopped every node

**Found by** reading. `parts` could be 64 and `shards_per_part` 256, but a duty can have 4,096 shards in all. The cluster was founded with such settings, and its graphs then failed to start.

**Fix.** Validation checks the product, and the default number of parts stays within it. `TopologyFileTest` holds both.
