# `16:05 CET` in July was read an hour late

So was `EST`, even with `--time-zone America/New_York`. Many programs write the winter's name all year, and mean the time on the wall.

**Found by** a tester, with the command.

**Cause.** A fixed table of names came before the given zone.

**Fix.** Each name has a home zone, and is taken only if that or the given zone has its offset at that time. Checking only against the given zone would have left the fault wherever none is given.

**Test.** `CallTimesTest.aZonesNameOutOfItsSeasonHasTwoReadings`.

**Cost.** Times from a place that keeps `EST` or `CET` all year, such as Jamaica or Algeria, need `--time-zone`. Edges that got a late date from such a file get the right one when it is loaded again.
