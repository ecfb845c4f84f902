# Python could send a batch again that its site had forgotten

Python looks its last batches up only at its next call, which may be hours later. If the site then said `not_ready`, it sent them again. A site that had forgotten them would have given them a new stamp, which could undo an erasure.

**Found by** a tester, by reading the code. It was shown only against a stand-in for a node.

**Cause.** A resend is harmless only for as long as the site keeps the receipt.

**Fix.** After an hour, a batch is sent again only if its site denies it.

**Test.** `test_a_batch_that_its_site_may_have_forgotten_is_not_sent_again_on_a_doubt`.

**Cost.** If a site has lost such a batch and cannot say so, it stays lost.
