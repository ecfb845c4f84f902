# Reading the edges of more than 100 parts in one stream never ended

`tercet export edges` and `tercet backup --streams 1` stayed at the hundredth part of an idle cluster.

**Found by** a tester, on real processes, soon after the export began to move along with T.

**Cause.** The reading moves to a new T after every 100 pages. A move takes a page for each part that has been read, and those pages counted too.

**Fix.** The pages of a move do not count. The reader knows them by their longer cursors.

**Test.** `ClusterReaderTest`.
