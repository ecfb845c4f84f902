# A voter logged a wrong password when its caller had only hung up

During plain faults, voters logged `wrong password` as an error, although every node had the right one.

**Found by** a tester, on real processes.

**Cause.** `PeerGate` compared whatever it had read with the password, also if the connection had ended before all of it had come. It blamed a short badge on another format or cluster in the same way.

**Fix.** The log says that the caller hung up.

**Test.** `PeerGateTest`.

**Cost.** None.
