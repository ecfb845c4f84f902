# A node that had been removed was the last to hear of it

A voter had been removed and status was whole, but the voter had not begun to stop. It did so a moment later, and nothing was lost or wrong.

**Found by** an existing test, when other fixes had shifted its timing. It was not seen on real processes.

**Cause.** Another site may commit the removal, and nobody gossips to a node that has left. It learned only from a reply to its own gossip, and then had to read the registry.

**Fix.** The node that commits a removal asks the removed one to read the registry at once. If that call is lost, the node still learns as it did before.

**Test.** `MoveTest.aVoterStaysUntilTheOthersAreAQuorumWithoutIt`. It was first given 500 ms more, which a review found too loose. It now allows 250 ms from the removal itself, and fails without the fix.

**Cost.** Nodes have one more kind of call (format 8).
