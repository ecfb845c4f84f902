# A node that loses only some of its peers

**Found by** accident, in [30 minutes of random faults](../separate-machines.md), then tried on purpose for 45 to 50 s
each. Every answer stayed exact. Gossip knows whether a node is alive and whether two *sites* are linked, and these
faults are neither. Neither the simulation nor the local fault tests can make them, so nothing guards against a relapse.

## Fixed: a site's spokesman cannot reach three sites

oslo-1, which also ran a lane, lost madrid, virginia and singapore; its neighbours did not. With a recount under way and
a node paused, T fell 20.8 s behind. Oslo reported those links down, but the others found a stand-in at oslo and reported
them up. So madrid and virginia took each other for a way round, and spent seconds on each dead end.

Feeds now use a link only if both ends find it up. The same cut and pause, without a recount, then cost 7.5 s.

## Open: a lane's owner, not the spokesman, cannot reach three sites

No report shows it, so the lane stays where it is. T stood still for the whole fault (46.9 s stale), and no site
acknowledged a batch for 45 s. It recovered as the links did. Stopping that node should end it sooner. A cure would be
to relay through another node of the lane's own site, or for an owner that has lost its peers to give the lane up.

## Open: two nodes of a site cannot hear each other, and both hear the third

Each takes the other for dead, so the site has two spokesmen and a lane changes hands every 3 s. Staleness reached 16.9 s
(15.4 s on purpose). The first time, a tally was thought lost on both twins, which began a needless recount. Passing on
reports inside a site would end the duel, but feeds between the two would then need a way round as well.
