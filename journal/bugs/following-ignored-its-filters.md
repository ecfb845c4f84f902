# Following the alerts ignored their filters

`tercet alerts --follow` and `--to-kafka` gave every alert, whatever `--state`, `--last` or `--number` said.

**Found by** a tester.

**Cause.** Only the listing read those options.

**Fix.** They are refused there, and so are an id and a cursor.

**Test.** `AlertsCommandTest.aFilterThatFollowingWouldIgnoreIsRefused`.
