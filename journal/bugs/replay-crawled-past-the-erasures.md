# A replay crawled once many numbers were erased, and needed an operator

With 30,000 erased numbers and sites 80 ms apart, a source had saved nothing of 50,000 calls after 150 s. It also had to hold a token that can erase and export everything.

**Found by** a tester, on real processes with a real broker. The manual admitted the token.

**Cause.** Each thousand numbers were looked up in every page of the list, and only operators could ask.

**Fix.** The source fetches each full page once, keeps the fingerprints, and compares them itself. The same backlog is now saved after 19 s. `token create --checks-erasures` gives a producer's token the right to read the list, and no other.

The first version gave that right to every `backfill` token. It was taken back, since tokens that exist would have gained it unasked. A new role was not built, since nodes of the release before could not have read a list of tokens that has one.

**Tests.** `ReplayTest.eachFullPageOfTheListIsFetchedOnce`, `IngestTest.oneThatIsGivenTheRightLearnsWhoseButCanNeitherEraseNorExport`, and the restore in `KafkaSourceTest`.

**Cost.** The source holds about 80 bytes for each erased number. It reads the pages one after another, so a full list of 512 takes minutes at its first check.
