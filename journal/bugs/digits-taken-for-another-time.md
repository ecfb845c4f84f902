# Digits were taken for another time than they meant

`01082027100500` in a file was saved as a moment in 2004, and `called_at=1799425451` as one in 1970. Neither gave an error, and an edge's date cannot be corrected.

**Found by** a check of the promises, on real processes.

**Cause.** Any number of a fitting length passed for a time since 1970, and HTTP took any number for milliseconds.

**Fix.** `CallTimes` first tries a date that ends in its year. It refuses digits with a leading 0, and ten digits if `--date-order` is given. A `called_at` of ten digits is a 400.

**Tests.** `CallTimesTest`, and `IngestTest` in `http`.
