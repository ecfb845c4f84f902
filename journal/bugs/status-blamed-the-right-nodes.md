# Once the wrong node of a dispute was emptied, status blamed the right ones

For half a minute, status named the nodes with the only good replicas as the odd ones out. An operator who went on by that hint would have emptied those too.

**Found by** a tester, on real processes.

**Cause.** Both sides of a difference remember it for three comparisons. When no tallies differed, status named every node whose graph remembered one.

**Fix.** A part counts for the hint only while all of its replicas are running and disagree. Of their nodes, status names those that disagree in the most parts.

**Cost.** With one of a part's replicas down, only the logs say which graphs differ.

**Test.** `DisagreementTest.statusBlamesNobodyOnceTheWrongNodeIsGone`. The tester's run on real processes passed with the fix.
