# A node took a lane whose receipts it could not reach

**Found by** simulation seed 2000151. One node lost its neighbour and all of another site, and its own site acknowledged nothing for
18.7 s, until the fault ended. T stayed fresh, and every answer was exact.

**Cause.** The neighbour led the lane. A relay to it had just been found, but its gossip had not come that way yet, so it seemed
dead, and the node took the lane over. The lane's older receipts lay at that neighbour and at the lost site, and no relay carries
ledger traffic. The new leader sealed epochs, so nobody replaced it, but it could take no batch that had a producer.

**Fix.** A neighbour that answers pings through a relay keeps its lanes, even while its gossip is missing.

**A second fix.** If the relay was found only after the neighbour had been taken for dead, the same could still happen. It also
happened, with no luck needed, when such a node took a lane only to even out the load. A node no longer does that to a neighbour
which it reaches only through a relay. And a leader that cannot read its receipts now reports every holder that it cannot reach
directly. A neighbour that finds itself named there takes the lane back.

**Tests.** In `MembersTest`, `aLaneStaysWithTheNeighbourThatAloneCanReadItsReceipts` has both cases.
