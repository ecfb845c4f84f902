# A site that stood by trailed its home by over a second

While a shadow site [stood by](../beyond-memory.md), the median delay from a record to an answer rose to 1.5 s, and the bytes between sites tripled. No answer was wrong.

There were two causes, both in `feed.Sources`, which took the first ready replica of a site for its leader.

- The site's first replica copied from the second, which copied from the first. They turned to the home site only when they were a second behind, and came back as soon as they had caught up.
- A third site read its credits from whichever of the two sites was nearer, even if that one only copied them.

Replicas now report whether they lead, and for whom. A site that has a feed only at second hand comes last.

`LateSiteTest.theReplicasOfASiteThatStandsByDoNotWaitForEachOther` and `aThirdSiteReadsFromTheSiteThatComputes` fail without that.
