# Two site leaders searched for each other for 24 s

On 120 machines, Madrid was out of reach for 24 s with no fault, and T became 26 s old. Its first node had been slow for a minute, and had just become the site leader again.

**Found by** a run at the real size, at `07a20936`.

**Cause.** A leader whose partner at another site does not name itself as the leader tried that site's nodes in turn, one a second. The other sites began at Madrid's second node.
The returning leader's own partners were a minute old, and so counted as silent. It began at their second nodes too. Both ends therefore went once round all 24 nodes. Sites of two or three nodes hid this.

**Fix.** Gossip goes to the node that a reply names, and the search goes on only if that one stays silent.

**Test.** `GossipTest.aLargeSiteStaysInReachWhenAFormerLeaderLeadsAgain` fails without the fix. `theLeadersOfLargeSitesFindEachOtherAgainAtOnce` begins the search with a short cut of the link.
