# A node that hears few others holds T and its site for 20 s

**Open.** Nothing is lost, and every answer is exact.

**Found by** the simulation, with seed 345. After two storms, one node could not hear the nodes of three other sites. T grew 23 s old, and that node's site had no acknowledgement for 21 s. That breaks promises 29 and 41. The seed passed on `025c0780`.

**Cause.** It has not been traced, and may be new. The guess is [the rule for hemmed-in sites](../narrow-sites.md): while a site's links all count as slow, `LinkHealth.isStranded` holds for none of its nodes, so no neighbour takes their lanes, and no detour is tried. Nothing has been tried.

**Test.** `DeafNodeTest` runs that seed apart from the others, with its limits unchanged. It demands every other promise, and is expected to fail at these two.
