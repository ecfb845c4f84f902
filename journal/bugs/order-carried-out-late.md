# A paused node could carry out an operator's command late

`tercet site retire`, `site restore` or `replan` was sent to a node that then paused. The command went on to another node, and succeeded. When the first node woke, it carried the request out again,
and so could undo what the operator had done since, such as restoring that site.

**Found by** a code review.

**Cause.** Nothing tied a request to the state of the cluster for which it was meant.

**Fix.** The cluster's record notes the version in which an operator last changed the sites or the plan. The command reads the version before each attempt, and sends it as `seen_version`.
The same compare-and-set that makes the change refuses it if an operator has made another since. The cluster's own changes do not count, so moves under way never hold a command up.
A caller of the HTTP API that leaves the parameter out is not protected.

**Test.** `LateOrderTest`, `TercetClientTest.aChangeOfThePlanSaysWhatItHasSeen` and `LimitsOnStrangersTest.everyChangeOfThePlanCanSayWhatItsSenderHasSeen`.

**Cost.** One more request for each such command, and one more field in the cluster's record.
