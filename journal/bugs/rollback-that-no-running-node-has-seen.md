# T goes back while only machines that were rolled back are running

Most voters' whole machines are put back from copies, and are started before any other node. They show the T of the copies, and may answer at it, until a node that has seen more starts and [stops them](t-went-back-with-the-voters.md).
If the copies are less than about two seconds old, no node notices.

**Found by** a code review of that fix.

**Cause.** Every byte that those machines have is as it would be after a power loss at the moment of the copy.

**Fix, if only the folders were put back.** Four times a second, each voter notes in [its machine's memory](restart-beside-an-absent-voter.md) how far the registry has got. If two voters remember a committed write that none of their disks has, nobody starts, and the log says why.
A memory of another past does not count, so the newest disks can still be put back where a copy has run.

**Still open if the machines or containers have restarted too, and no rule can close that.** Take any rule for when to answer, and two histories:

1. Power is lost everywhere at some moment, and one site never returns. The others start again.
2. The machines are copied at that moment, and run on, and a client sees a newer T. Later, those of all but that site are put back from the copies, and are started at the same time of day as in the first.

The running machines have the same bytes, clocks and messages in both, so the rule does the same in both. In the first it must answer, since the cluster has to survive the loss of a site. That site's lanes are silent, so its T cannot pass the moment of the copy.
In the second, that same answer goes back. No price in speed helps, because whatever is synced later is not in the copies.

Waiting for every node of all sites but one would only raise the number of machines that it takes. It would also break the promise that four voters of five start the cluster.
Syncing each T at every node before it is shown would let a node that was *not* put back notice copies from the last two seconds. But that node may start last, and one that is down could not be waited for. Neither was built.
The only evidence that is sure to be outside the copies is with the clients. One that passes its last watermark as `min_watermark` is never shown an older one.

**Test.** `ColdStartFaultsTest.copiesThatArePutBackOnRunningMachinesDoNotStart`, with real voters. `RolledBackRegistryTest.noOlderWatermarkIsShownBeforeANodeWithProofHasStarted` is expected to fail.
Two older tests in `ColdStartFaultsTest` need a cluster that was put back to start, so they now restart its machines too. Their assertions are the same.

**Cost.** To put a whole cluster back from copies on purpose, on machines that have kept running, the voters must be started with `trustVoterDisk`.
