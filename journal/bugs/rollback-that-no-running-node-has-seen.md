# T goes back while only machines that were rolled back are running

Most voters' whole machines are put back from copies, and are started before any other node. They show the T of the copies, and may answer at it, until a node that has seen more starts and [stops them](t-went-back-with-the-voters.md).
If the copies are less than about two seconds old, no node notices.

**Found by** a code review of that fix.

**Cause.** Every byte that those machines have is as it would be after a power loss at the moment of the copy.

**Still open, and no rule can close it.** Compare two histories. In one, power is lost everywhere at some moment, and one site never returns. In the other, the machines are copied at that moment and run on, and later those of all but that site are put back from the copies.
The running machines have the same bytes and get the same messages in both. In the first they must answer, since the cluster has to survive the loss of a site. So they answer in the second too.

Waiting for more nodes before the first answer would only raise the number of machines that it takes, and would let two dead machines at different sites stop all answers after a power loss. That was not built.
Nor was a sync before each new T is shown, which would cover the last two seconds as long as that disk is not put back too.
The only evidence that is sure to be outside the copies is with the clients. One that passes its last watermark as `min_watermark` is never shown an older one.

**Test.** `RolledBackRegistryTest.noOlderWatermarkIsShownBeforeANodeWithProofHasStarted`, which is expected to fail.
