# A dead link, and later a dead leader, stopped a site's named batches

T was fresh, but every batch with a producer got `not_ready`. The only other copy of the lane's receipts was on a running node behind the dead link.

**Found by** a tester, on real processes.

**Cause.** Requests to bookies are not relayed, yet a copy was made again only if its node was dead.

**Fix.** A copy that cannot be reached directly for 15 s is replaced like one on a dead node. If both faults come together, the [spare](death-beside-a-restart.md) has the records.

**Test.** `LanePromisesTest.namedBatchesGoOnWhenTheLeaderDiesSomeTimeAfterTheLinkToItsPartner` and `aLaneGoesOnWhenItsLeaderDiesWithTheLinkToItsPartner`.

**Cost.** When a link dies, what its lanes still hold is sent to their new partner.
