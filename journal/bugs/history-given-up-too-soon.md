# Replicas gave up history that a peer still had

**Found by** the simulation, seed 1000299, in which each site's change log was damaged in a different period. No count was wrong,
but afterwards no node could date the edges of a ring.

**Cause.** A replica gave up a gap in its log as soon as its shard files were newer and one attempt at a repair had failed, even
if the other site was merely out of reach. Giving up a gap also gives up all before it, and those were the epochs that the other
site needed for its own gap.

**Fix.** A gap within the history is given up only after every replica has answered and two attempts have failed. The price is
that a replica with such a gap does not count as a copy while another is down, for at most `history_s`.
