# A node that loses only some of its peers

**Found by** accident, in [30 minutes of random faults](../evidence.md), then tried on purpose for 45 to 50 s
each. Every answer stayed exact. Gossip knew whether a node is alive and whether two *sites* are linked, and these
faults are neither.

| Fault | Then |
|---|---|
| A site's leader cannot reach three sites | The two ends disagreed about the links, so two sites took each other for a way round. T fell 20.8 s behind |
| A lane's owner cannot reach three sites | No report showed it. T and all ingest stood still for the whole fault, 46.9 s |
| Two nodes of a site cannot hear each other | Two spokesmen, a lane that changed hands every 3 s, a needless recount, and 16.9 s |

The first was mended on the spot, by using a link only if both ends find it up. That was one case of many: once the
simulation could make these faults, 137 of 600 seeds failed. [The cure](../mesh.md) is general.

`PartialPartitionTest`, the simulation's `PARTIAL_PARTITION` and two cases in `GossipTest` now hold it. The voters needed [detours of their own](../voter-detours.md).
