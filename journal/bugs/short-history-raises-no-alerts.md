# With a short history, no alert was raised

With `history_s` at 6, every scan for rings failed, the sites took the scans over from each other, and a ring of 12 raised nothing. At 20 or 30 the same happened for good, once T had leapt over a stop.

**Found by** a tester, on the simulated runtime. Neither the bug nor the fix was tried on real processes.

**Cause.** A scan is made 3 to 8 s behind T, and compares each suspect's counts with those of 10 s before that. A history of a few seconds no longer had them.
A late scan went back by two thirds of the history, which left too little for its window. It failed, and the next attempt went back just as far.

**Fix.** All that a scan reads now lies within the history (`Timetable`). Under 20 s, the window, the step and the distance behind T shrink in proportion. A late scan goes back only as far as leaves room for them.
A configuration with a `history_s` of 1 is refused, since no window fits into that.

**Test.** `AlertsTest.aRingIsRaisedHoweverShortTheHistory` and `scansGoOnAfterAnOutageThatOutlastsTheHistory`, in `engine`.

**Cost.** With a history under 20 s, scans are more frequent and see only rings that form within their shorter window. Under 70 s, scans that have fallen behind skip more. The default is not affected.
