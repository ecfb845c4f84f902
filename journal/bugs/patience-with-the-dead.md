# Readers went on waiting for a node that everybody knew was gone

**Found by** `NodeFaultTest` on a starved machine (load average near 300). A node was isolated, and its lane was taken over
6 s later, but T stood still for 7 s more. Triangle listings took up to 7.7 s on top, and were 18.7 s stale.

**Cause.** A feed's reader looked for a better route only between chunks. An isolated node sends no reset, so the reader
sat out its whole patience: 2.5 s, doubled by each earlier silence, which a slow machine or link supplies. That it was
this wait in the failed run is inferred from the logs' times; the simulated network reproduces it. Listings did the same
with a slice's replica, for 2.5 or 15 s.

**Fix.** Both now glance at gossip while they wait, and leave a node that is silent once there is another. Listings also
ask their own node's slice first.

**Kept as** `ReplicaFeedTest.aPatientReaderLeavesADeadReplicaAsSoonAsGossipKnows`: 11.0 virtual seconds before, under 3.5 after.
