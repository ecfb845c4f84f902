# A change that failed with `no_quorum` was carried out

`tercet retention 20s --yes` ended with `no_quorum` and exit code 3, which means that nothing was done. The setting was in force all the same, and deleted edges.

**Found by** a tester, on real processes.

**Cause.** The node was cut off while its write to the registry was on its way. That fails just as a read does, and the client took it for a refusal.

**Fix.** After `no_quorum`, a change in the registry is in doubt, which is exit code 6. A setting is not sent to a second node once it is in doubt, so the client first checks that its node has a quorum.
A retention that is saved, but not yet given an epoch, is in doubt too.

**Test.** `TercetClientTest.aChangeWhoseNodeLosesItsQuorumIsInDoubt`.

**Cost.** Other changes now end with exit code 6 also if no node had a quorum from the start.
