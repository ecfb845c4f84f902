# Questions got `site_unreachable` while all sites were up

After a restart of all nodes, questions were refused with that code and "a replica is loading". The console said that a site was out of reach, and status showed none.

**Found by** a tester, and by the check of the promises, on real processes.

**Cause.** That code was what a question or a look-up of a batch gave for every failure that had no code of its own.

**Fix.** It is given only if a site that is needed is out of reach, by the same test as status uses. A look-up also gives it if its own site is cut off from the majority. Everything else is `not_ready`.
A node that has only just started cannot tell yet, and says `not_ready` too.

**Test.** `AnswererTest.aSiteWhoseReplicaIsLoadingIsNotReportedAsLost`, and the look-up in `ReceiptsTest`.
