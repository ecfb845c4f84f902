# A backup with retention failed on numbers of 13 digits

It ended with "packed numbers are cut short or too long", and stored nothing. No release had the bug, which came with the edges' dates.

**Found by** a developer, in the first backup of `carrier` with retention on real processes. The tests' numbers had ten digits.

**Cause.** With an age and a date, an edge's second number has 63 bits. Scratch files hold signed differences, which then need 64, and a varint has 63. A restore uses the same files.

**Fix.** `Spool` sets the lowest bit apart.

**Tests.** `BackupTest.numbersOfAnyLengthAreKeptWithTheirAges` and `scratchFilesHoldMoreThanOneRunOfTheLongestPairs`.
