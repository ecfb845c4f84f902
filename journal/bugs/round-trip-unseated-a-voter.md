# A corrected round trip kept a voter out for good

One link's `round_trip_ms` went from 20 to 25 in the configuration. A voter that was then restarted never voted again, and the death of one more node froze T.

**Found by** a tester, on real processes.

**Cause.** ZooKeeper prefers the highest id among equally advanced voters, so each node numbered the voters by the round trips in its own file. The others refused a voter that came with another number.

**Fix.** The ids follow only from the order of the sites, which is fixed for a cluster's life. The first site has the highest.
Storing the founding order would have kept the preference, but a voter with an empty disk would have had to learn it from the others before it could be one of them.

**Test.** `VotersTest`.

**Cost.** The registry's first leader is at the first site, and no longer at the most central. For Halvard that is oslo instead of madrid, whose rounds with a majority take 100 ms instead of 90, by the configured figures.
The ids change once, in the stop for format 6.
