# T freezes while a site's only live node is one that is leaving

**This bug is open, and has no test yet.**

**Found by** two testers, on real processes. One of a site's two nodes was being removed, and the other crashed. T froze, and the site refused batches for the 85 s until that returned. The same happens if a site's only node restarts before its successor is up. Nothing was lost.

**Cause,** by reading. `Assignment.canWrite` forbids a leaving node to take a lane. It still gossips, so its site is not away, and no other site takes the lane.

**A fix to try.** Let a leaving node lead and store while its site has no other. [A patch](../../experiments/unmerged-fixes/README.md) lets it lead.
