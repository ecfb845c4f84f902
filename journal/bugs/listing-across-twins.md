# A listing could show a triangle that closed after its watermark

*This bug was in the earlier storage, which has been removed.*

**Found by** reading. It has not been reproduced: the slice must change replicas between two calls of one page.

**Cause.** Graphs run ahead of T, so a page asks for neighbours, then for wedges, and then drops the triangles that have
an edge newer than T. It searched for such edges only as far as the slices that gave the *wedges* had got. If the
neighbours came from a replica that was further on, a newer edge to a neighbour passed for an old one.

**Fix.** The search reaches as far as the furthest slice that gave either reply.
