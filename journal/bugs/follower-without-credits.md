# A follower stopped copying credits, and never caught up

**Found by** the simulation, seed 1, on the first day of the new storage. After a storm one replica reported that it was catching
up for as long as the run lasted.

**Cause.** A follower copies changes in one task and credits in another, and both stop when the replica becomes a leader. This one
was a leader for 100 ms, on a slow node. The task for credits saw that and ended. The task for changes looked only after the role
had changed back, and went on alone.

**Fix.** Whichever task ends first ends the other, and the replica then starts both again. A condition that two tasks poll must
stay false once one has seen it so.
