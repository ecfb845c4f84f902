# Ordinary times were refused, and a date passed for a number

`--time-column day,clock` refused `2027-01-08,160500`, although the manual asks for six digits. The zones `MEZ` and `MET` were refused even with `--time-zone`. And with `--region DK`, the date `22-01-2027` in a caller's column became a subscriber. `erase --file` also refused a file with a byte-order mark, and now reads its lines as `ingest` does.

**Found by** a tester, on real processes. The date was found by reading the code after the same tester's find of dates with points.

**Cause.** A clock of digits was read only after a date of digits. Java has only the English names of zones. Hyphens were taken for punctuation wherever they stood.

**Fix.** `TimeColumn` puts colons into such a clock. `MEZ`, `MESZ`, `MET` and `MEST` are known, since each has one meaning. Eight digits that are grouped as a date of this century are rejected.

**Test.** `CallTimesTest.aClockOfSixDigitsGoesWithAnyDate` and the one after it, and `SubscriberReaderTest.anAddressOrADateIsNoNumber`.

**Cost.** One more pattern is tried on each number that is read with `--region`.
