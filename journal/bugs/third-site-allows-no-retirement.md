# A cluster that has grown from two sites to three cannot retire a founding site

The founding site with one voter is lost. Two sites and two of the three voters run, but `site retire` refuses, and T stays frozen. Nothing is lost.

**Found by** a tester, on real processes.

**Cause.** `ClusterRecord.obstacleToRetiring` and `isMajority` count the sites that have a founding region, and not the voters.

**Still open.** No fix has been tried. Both must count voters, and the voters' own rules for retired sites must be checked for two seats at one site. Meanwhile, start empty nodes under the lost site's names.

**Test.** `MembersTest.ofTwoFoundingSitesAndAThirdTheOneWithASingleVoterCanBeRetired` is expected to fail.
