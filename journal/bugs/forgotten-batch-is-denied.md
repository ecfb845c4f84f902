# A look-up says 404 for a batch that its site has forgotten

A batch that was saved more than two hours ago is in the count, but its look-up says that it was not saved. A producer that then sends it again changes no count, unless one of its subscribers was erased meanwhile.

**Found by** a code review, beside [the same answer after a stop](receipts-aged-during-a-stop.md), which is fixed.

**Cause.** A site keeps receipts for two hours of running, and then cannot tell a forgotten batch from one that it never had.

**Still open.** Nothing was built for it. A receipt has only hashes of its producer and sequence, so a site cannot keep the highest sequence that it has forgotten. To say "cannot tell" once any receipt is gone would leave every unknown outcome unsettled.
A look-up that says when its batch was first sent could be answered truly in every case, but that changes the API and both clients.

**Test.** `LanePromisesTest.aLookUpDoesNotDenyABatchThatItsSiteHasForgotten` is expected to fail.
