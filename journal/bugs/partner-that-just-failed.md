# A log kept going back to the partner that had just failed

**Found by** simulation seed 30: after an outage of one site, a link to another was starved, and a lane acknowledged nothing
for 15.2 s.

**Cause.** Both partner sites were shunned, and the log tried the one whose penalty *ended* first. The healthy site still
carried a doubled penalty from its outage; the starved one got a fresh, shorter one at each failure. So the log moved to the
starved site four times running.

**Fix.** Among shunned sites, try the one that failed longest ago.

Seed 489 showed the same mistake in a feed's choice of path, and it has the same fix.
