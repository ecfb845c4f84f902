# Status did not name the voters that a quorum lacked

Of three voters, one had died and been given up. A step of a rolling restart at another then stopped the cluster. Status named only lanes, and neither the dead voter nor a remedy.

**Found by** a tester, on real processes.

**Cause.** The restarted voter [waited for the dead one](restart-beside-an-absent-voter.md). And status looked at the registry only once nothing else held T back, although without a quorum the lanes stop first.

**Fix.** Such a voter now votes at once, so the cluster stops only while it restarts. Whenever half of the voters or more are down, status names them.

A dead voter still does not count against redundancy, since a site of three nodes is promised to regain that without help. The runbook says to have all voters up before a voter's machine is restarted.

**Test.** `MissingVotersTest.statusNamesTheVotersThatAQuorumLacks`, and `RestartedVoterTest`.
