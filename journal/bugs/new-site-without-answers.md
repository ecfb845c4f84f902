# An added site gave no local answers while it was cut off

**Found by** simulation seed 6000000, which adds a site and then cuts it off.

**Cause.** A local answer needs a tally at the site that has reached the T which the site knows. Every other site is the home of a
duty, and T waits for homes. An added site has no region, and the planner gave it a shadow only where that saved traffic or disk,
so here it had no tally at all. A shadow alone would not have been enough either, since T did not wait for shadows.

**Fix.** The planner charges for a site without replicas, so an added site takes over a shadow when it joins. T waits for a shadow
whose site is no duty's home, just as it waits for a home. Clusters in which every site has a region get the same plans and the same T as before.

**What is left.** An added site still has no tally while its first shadow is being copied, if its `max_share` is too small for any duty, or
if there are more added sites than regions. And any site that [T has stopped waiting for](home-behind-narrow-links.md) is
behind T, so it cannot answer if it is cut off just then.
So is a site that is catching up, for a node that restarts there: it does not know which epochs it gave before, and so must begin at T. Noting each local answer's epoch on disk would cost a sync for each advance, and an old disk would still take the answers back.

**Test.** `HealedCutTest.alsoIfItsNodeHasRestartedInBetween` shows the last case, and is marked `@KnownBug`.
