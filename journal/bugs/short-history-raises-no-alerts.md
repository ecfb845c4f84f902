# With a history of a few seconds, no alert is raised

With `history_s` at 6, every scan for rings failed, the sites took the scans over from each other, and a ring of 12 raised nothing.

**Found by** a tester, on the simulated runtime.

**Cause.** A scan is made 3 to 8 s behind T, and compares each suspect's counts with those of 10 s before that. A history that short no longer has them.

**Still open.** No fix was built. The scans need their window, so the setting would have to be refused, or a longer history kept for the scans alone. But tests and trials use such values to see what happens beyond the history.
The default is 900, and 30 is known to work.

**Test.** `AlertsTest.aRingIsRaisedHoweverShortTheHistory` in `engine`, which is expected to fail.
