# A lane asked twice for the same loss to be accepted

**Found by** `LostLaneEndTest`, after a change to the planner gave its three sites another plan.

**What happened.** Both copies of [a lane's end were lost](lost-end-of-a-lane.md), and an operator retired one of the two sites to accept that. A takeover then listed a new ledger, but its node was deposed before it had sealed an epoch.
The next takeover found that ledger empty, on two nodes that were not retired. So T stayed frozen, and status advised retiring another site.

**Cause.** That the loss was accepted was written nowhere. It only followed from the nodes of the open ledger, which the takeover had replaced.

**Fix.** The write that lists the new ledger also records the mark through which the loss is excused, and later takeovers count the log as reaching that far.

**Held by** `LostLaneEndTest.statusNamesTheNodesAndAcceptingTheLossEndsTheWait`, which failed without the fix.
