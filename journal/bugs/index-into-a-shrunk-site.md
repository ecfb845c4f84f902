# A node halted when another site lost a node

**Seen** in the simulation, at seed 1000005, as an index out of bounds in `Paths.watchSite`.

**Cause.** While a site's first node is silent, the others are pinged in turn, and the turn is kept as an index. Lists of nodes had only ever grown.

**Fix.** The index is taken modulo the present length.
