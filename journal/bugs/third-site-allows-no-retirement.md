# A cluster that has grown from two sites to three cannot retire a founding site

The founding site with one voter is lost. Two sites and two of the three voters run, but `site retire` refuses, and T stays frozen. Nothing is lost.

**Found by** a tester, on real processes.

**Cause.** `ClusterRecord.obstacleToRetiring` and `isMajority` count the sites that have a founding region, and not the voters.

**Fix.** Both count voters, and demand two sites besides, for the two copies. So the site with two voters is still no majority by itself, and does not take the other's lanes.
The voters' own rules needed no change, since they go by seats.

**What is left.** The founding site with two of the three voters cannot be retired, since the quorum goes with it. Nor can either, if each has a single node. [The manual](../../docs/deployment.md) says so.

**Test.** `MembersTest.ofTwoFoundingSitesAndAThirdTheOneWithASingleVoterCanBeRetired`. The simulated registry has no second voter at a site, so it cannot play the whole retirement.
