# Two nodes that swapped addresses got each other's copies

Without TLS, two nodes changed places by the manual's steps, and a third site was then lost. Its last acknowledged batches were gone: 9 of 191 in one run.

**Found by** a tester, on real processes.

**Cause.** Until the replan, the others dialled the old addresses, and only TLS checked whose bookie answered. So a copy that was listed for one node lay at the other. The takeover asked the listed node, which truly said that it had no such entry.

**Fix.** Every append, fence and read names the cluster and the node that it is meant for, and any other bookie refuses it (`Addressee`). The name takes eight unused bytes of BookKeeper's password for a ledger, so appends are no longer, and a read grows by 22 bytes.

A name in each connection's greeting was the first idea. But a bookie of format 9 hangs up on a greeting that it does not know, while it ignores those bytes. So the check holds between upgraded nodes at once, and needs no new format.

**Test.** `LedgersTest.aBookieAtAnothersAddressNeitherTakesItsCopiesNorSpeaksForIt`.
