# After a site was cut off for 150 s, no ring raised an alert any more

9,000 numbers closed a triangle in every epoch. Two minutes after the heal T was fresh, 16 scans had failed, and a new ring had no alert.

**Found by** a tester, on real processes.

**Cause.** A scan looked up 10,000 numbers at its own stamp, which costs more the further back that is. It then retried the same stamp, which only grew older.

**Fix.** Those counts serve only to rank the suspects, so a scan that is over 30 s behind T uses the present ones. If a late window still costs too much three times in a row, the scans skip half of the way to T, and count the gap.
`late_alert_scan_checks` and the rule `TercetScansLate` say when they are behind. Status does not show it.

**Test.** `DetectorTest.aLateScanFindsARingWithoutPastCounts`. The skipping has no test of its own.

**Cost.** A late scan cannot see who gained contacts in its window, so it may miss a small ring among busy numbers. The rings of a skipped stretch raise no alert.
