# A large graph could be neither backed up nor exported

A backup's subscribers, both exports and `erase --again` had to be read within `history_s`, which is 16 minutes by default and fixed at the founding. That is about 190 million subscribers.
With a history of 10 s and slow pages, all of them made steady progress and then failed with `history_gone`.

**Found by** a tester, on real processes.

**Cause.** Every page is at one T, and is made by undoing the changes since. The logs of those changes were trimmed by time alone.

**Fix.** Each page renews a lease on its T at every node (`ExportHolds`), and the tallies and the graphs keep their logs from there. A replica that has lost the lease fails, and another serves the page.
A node drops its leases when it has less than 1 GiB of disk free, which is before ingest is refused. No lease goes back further than a quarter of `erasure_s`, so that erasures stay on time.
That would be too short for the edges of a large graph, so `tercet export edges` now moves along with T as a backup does, unless `--at` is given.

**Test.** `ExportTest.exportsThatKeepAskingOutlastTheHistorySeveralTimesThroughAnErasureAndADeath`, the two tests of its limits there, and `ExportCommandTest.anExportOfEdgesMovesAlongWithTAndIsExactAtTheLastT`.

**Cost.** There is a new message between nodes. The logs grow during a long export, and its later pages undo more changes. Neither was measured on a large graph. An export of edges is sorted in a scratch file first.
