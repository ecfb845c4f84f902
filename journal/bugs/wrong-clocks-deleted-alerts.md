# Wrong clocks deleted every alert, verdict and note

The clocks of two sites of three were a year ahead for 15 s. Every alert was then a 404, and stayed so when the clocks were right again.

**Found by** two testers, on real processes.

**Cause.** Alerts expired by T. The guard that stops T before a leap protects only edges, and is off unless retention is on.

**Fix.** An alert ages only by time that the scanning node's monotonic clock has seen pass. `Ages` keeps in the registry how far that has got, and each stretch of over two minutes that T crossed unseen.
Those stretches are left out of an alert's age. This holds with retention on or off, and also when all nodes start with wrong clocks.

**Test.** `AlertsTest.anAlertAgesOnlyByTimeThatANodeHasSeenPass` in `engine`.

**Cost.** A true stop of the whole cluster looks the same, so it keeps alerts for that much longer. So does the time between the newest alert and a restore, or the upgrade to this build.
There is one more read of the registry in each scan, and one more write a minute.
