# One large batch stalled T if its site's links had only just narrowed

A site's links fell to 2 Mbit/s, just after they had carried a large batch quickly. The next large batch was let in, and T was over 15 s old at every site until it had crossed.

**Found by** a review of [the fix for links that are known to be narrow](large-batch-on-a-narrow-uplink.md).

**Cause.** A lane trusts a link's measured speed for 10 s, and a link can narrow at any moment after it was measured. Once a batch was stamped, the lane could seal nothing until a partner had it.
The log did leave the slow partner after about 2 s, but then sent the whole batch again over the next narrow link.

**Fix.** When a log leaves a ledger because it is slow, it *withdraws* the unconfirmed batches that are too large for an unmeasured link, which means over 192 kB. An empty record takes the place of each, so the lane goes on sealing.
Once that record is confirmed, the batch is certainly not saved. The lane then treats it as new: it measures the link to the new partner, and stamps the batch again or refuses it.

The old ledger may still receive the whole batch, beyond its end. A takeover that waits for absent nodes [reads what it has found so far](../log.md), and must not find a batch that the others never counted.
So the log sends nothing more until the registry says where the old ledger ends. No format has changed, since readers already skipped a record without its last parts.

**What is left.** A log with no other partner to turn to keeps its ledger, and withdraws nothing. T is then frozen anyway, unless the cluster has only two sites.
A batch that is already saved must still reach the other sites, directly or through its partner.

**Test.** `NarrowUplinkTest` and `WithdrawalTest`. In one run on real processes, with links cut to 1 Mbit/s, a batch of 400,000 records was refused, T stayed under 2 s old, and the batch counted only once it was sent again.

**Cost.** A partner that falls silent looks like a narrow link. Large batches that were on their way to it now wait for a write to the registry and up to three round trips more, and are refused if their 5 s run out. They can be sent again.
If the quorum is lost just before that write, the lane waits until it is back.
