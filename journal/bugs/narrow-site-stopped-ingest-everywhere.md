# One site with narrow links stopped ingest at every site

Singapore's links fell to 0.1 Mbit/s. The four healthy sites then acknowledged no batch for up to 77 s, on cores that were 20% busy, and status said that more than could be counted was being sent to each. With Singapore cut off altogether, they took their whole load.

**Found by** a tester, on real processes, and again on twenty machines.

**Cause.** Admission lets batches in beyond its backlog limit only while a site or a role is missing. Singapore's gossip still got through and its lanes had leaders, so nothing was missing, although those lanes sealed nothing. The standstill counted as an overload, and a backlog that T never passed kept every lane shut.
Status also called a link congested, and quoted its usual round trip, when it was only still being avoided.

**Fix.** A lane of another site counts as missing once its seal is 3 s old and T has come up to it. The second condition keeps an overload apart, in which counting is further behind than the seals. A lane that refuses during an outage is no longer reported as overloaded.
Status names the bad links of a late lane's site first, and says `avoided` of a link without a long round trip. If T stands still for 10 s for a reason that nobody knows, each lane still takes a batch every 5 s.

**What was tried.** At first any stalled lane counted, after 2 s. A site that sent ten times what its links carried then excused itself, took more, and made T 51 s old (`AdmissionTest.batchesAreRefusedWhenNoLinkIsWideEnough`). So it counts only at a site whose own lanes seal.

**Test.** `SlowSiteTest`: the healthy sites saved 20 of 1,200 batches before, and save over 1,150 now. On real processes, with the tester's script, they saved 99 to 100% of their load for 90 s, and the longest gap was 3 s.

**Cost.** A backlog builds up behind a slow site as it does behind a dead one, and must be counted afterwards.
