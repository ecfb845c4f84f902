# A group's links were not answered after wide damage

**Open.** In seed 1,000,733 every replica is damaged, and a storm follows during the repair. Once the cluster was whole again, the question for a group's links on a past day got no reply from any node in the time allowed.
The cause is not known, and the fault may lie in the simulation's client. The seed passed before a change to the repair of the days, which altered its timing.

`UnansweredGroupTest` replays the seed, which is left out of the default set until this is mended.
