# Joined files were read by the first one's columns

In `zcat cdr-*.gz`, a later header had its columns in another order. With `--rejects` it was one bad line, and IMSIs below it were saved as subscribers, with exit code 0.

**Found by** a tester, on real processes.

**Cause.** A later header was known only if it was equal to the first.

**Fix.** `LaterHeaders` takes any row of words that names both columns for a new header, whatever its delimiter, and the column of times is looked up again. The reading stops at a rejected row that shares names with the header, and at a row of words that has numbers below it in a further column.

**Test.** `OrdinaryFilesTest.joinedFilesAreEachReadByTheirOwnHeader` and `noRowIsReadBelowAHeaderThatIsNotUnderstood`.

**Cost.** A row of junk that looks like a header stops the ingest. In a file of only two columns, a header with two unknown names is still one bad line, since `anonymous,unknown` looks the same.
