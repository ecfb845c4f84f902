# Voters behind a long detour had no leader for 18 to 35 s

Three voters of five were up, with certificates and round trips of 250 ms. One link among them broke, so that two were joined only through the third. No site gave a default answer for 18 to 35 s.

**Found by** a tester, on real processes.

**Cause.** ZooKeeper's log of the same scene in one process showed these steps.

1. Only the voter with the higher id makes a connection for votes. A call from the other makes it hang up and dial back.
2. With TLS 1.2, each of those calls takes two round trips of 500 ms. The lower voter had no connection meanwhile, so it called again, and that ended the connection which its last call had asked for.
3. Both followers finished their election, through the middle voter. The leader needed the far one's own vote, and got it nearly 2 s later.
4. By then a follower had given up dialling its port. It voted again, the leader resigned, and the next round began.

**A wrong guess** was that the 4 s in which a leader must gather its followers were too short. The leader had resigned after 1 s, because a follower had changed its mind.

**Fix.** When a path becomes a detour, the higher voter dials at once, so the connection is there before the election. The lower one asks by a detour at most once in 750 ms for each link. The voters now use TLS 1.3 with each other, and still accept 1.2 from an earlier release.

| Build | Until all three have committed a write |
|---|---|
| Before | 8.4, 11.5 and 14.4 s |
| TLS 1.3 alone | 11.1 and 11.2 s |
| All three changes | 6.4 to 7.3 s in ten runs |

Those are runs of the test below, on five cores that other builds shared. On real processes, the tester's scene then left the first site without an answer for 6.0 s, in one cut. Two cuts before the fix had cost 10.2 s each on the same machine.

**Cost.** If only the lower voter has lost a connection that goes by a detour, it may ask for a new one up to 1.5 s later.

**Test.** `PartitionShapesTest.theLeaderNeedsAFollowerBehindALongDetourUnderTls`. It goes by the wall clock, and the old code fails it in two runs of three.
