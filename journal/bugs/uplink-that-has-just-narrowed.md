# One large batch stalls T if its site's links have only just narrowed

A site's links fall to 2 Mbit/s, just after they carried a large batch quickly. The next large batch is let in, and T is over 15 s old at every site until it has crossed.

**Found by** a review of [the fix for links that are known to be narrow](large-batch-on-a-narrow-uplink.md).

**Cause.** A lane trusts a link's measured speed for 10 s. Once a batch is stamped, the lane can seal nothing until the partner has it.

**Still open.** Nothing was built for it. A shorter memory would need more filler, and a link can narrow at any moment after it was measured. A cure must carry a batch across before it is stamped, which changes the log's protocol.

**Test.** `NarrowUplinkTest.aLinkThatHasJustNarrowedLeavesTFresh` is expected to fail.
