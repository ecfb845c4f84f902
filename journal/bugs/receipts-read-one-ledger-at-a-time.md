# A returning site read its receipts one ledger at a time

A site 250 ms away had returned, and T was fresh. Yet it refused every named batch for 18.5 s, although its lane had only 400 receipts.

**Found by** a tester, on real processes, who had paused one of the site's nodes 90 times before the outage.

**Cause.** The receipts' log gets a new ledger whenever a bookie is dropped or taken back, and keeps each for two hours. `LogReader` read ahead only within a ledger, so each cost a round trip.

**Fix.** A reader of any log also asks for the short ledgers that come next, up to 128 KB or 1,024 entries in all. In the tester's case, the wait is now 3.3 s.

**Test.** `ReplicatedLogTest.manyShortSegmentsAreReadFromTheFarCopyInAFewRoundTrips`.

**Cost.** A reader may have that much more on its way, and has fetched it in vain if it stops early.
