# ZooKeeper's election did not settle behind a proxy

**Found by** pausing, and then isolating, the leader of five voters whose links went through a TCP proxy with Halvard's
round trips. Each time, no site got an answer in the 8 s that the fault lasted.

**Cause.** The election took 0.6 s, but one follower dialled the winner some 60 ms before it had opened its port. ZooKeeper
retries a refused connection; the proxy accepted and then hung up. The follower called a new election, the others joined it,
and the winner was left waiting for them, out of the vote, while the next one began.

**Fix.** Followers wait 300 ms before they dial, and a leader whose electors have gone back to voting gives up after 1 s
(`leader.maxTimeToWaitForEpoch`). The same faults then cost 4.1 to 6.0 s at a load average of 130. With clients also sending
as soon as they are connected, and a load average of 65 to 90, they cost 3.5 to 3.9 s.

The tests of the `bookkeeper` module have no proxy, so only fault tests on a local cluster can catch a relapse.
