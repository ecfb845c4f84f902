# A lane's receipts stayed at the site that had stood in for it

A site came back from an outage, and status said `redundant`. Later faults took away other sites' nodes, and the lane then refused every batch with a producer until one of them returned. One site had no acknowledgement for 20.8 s. Nothing was lost or wrong.

**Found by** a tester, on real processes. The logs were not kept, so the cause that the tester named was shown again on the simulated runtime.

**Cause.** While a site is away, another leads its lanes, and after 15 s copies their receipts to its own nodes and its own partner. When the lane went back, those copies were intact, three in number and at two sites, so nothing moved them.
For the next two hours, every new leader at the lane's own site had to read them from there.

**Fix.** A leader at the lane's own site copies each closed segment of the receipts' log that has fewer copies there than a new ledger would have. `redundant` waits for that. It is the [usual repair](receipts-kept-two-copies.md), which deletes the old ledger only once the new one is complete and listed.

Receipts now move more often, so an older race matters more. A leader that had been deposed while it read them could find their ledger deleted by its successor, take them for lost, and for a moment give a resend a new stamp.
A leader now gives receipts up only after the registry has confirmed that it still writes that log.

**What is left.** Until the copies are made, a few seconds after the lane's return, it still depends on the site that stood in. Status does not say `redundant` then.

The tester's schedule of faults was run again with the fix, but on four cores instead of nine, which were saturated at a third of the rate. No lane waited for receipts at a site that had stood in, and every resend and look-up was right.
That run did not keep the 15 s either. T was up to 47 s old, and a returning site had no acknowledgement for 19 s, of which [taking its lane over](slow-neighbours-fenced-each-other.md) took 10.6 s.
On nine cores at the first rate, the same schedule then broke no promise. The longest wait for an acknowledgement was 4.3 s, where it had been 20.8 s.

**Test.** `LanePromisesTest.receiptsComeHomeFromTheSiteThatStoodIn` and `ReceiptsTest.aDeposedLeaderDoesNotTakeMovedReceiptsForLost`.

**Cost.** After an outage, a lane's receipts, of 40 bytes for each batch, cross between sites up to twice more: to the lane's own site, and from there to its partner.
If only one node of the lane's own site can take them, three intact copies elsewhere are replaced by two, one there and one at the partner, until a spare can be had. That is what a new ledger gets too.
