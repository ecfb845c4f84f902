# A backlog in many partitions is fetched twice

**Open.** Only time is lost, but a source that uses over half of its bandwidth may then never catch up.

**Found by** a tester, on real processes. A backlog of 192 MB in 48 partitions, with Kafka's default fetch sizes and a quota of 6 MB/s, took 90 and 83 s, where `025c0780` took 44 and 45 s. In 4 partitions it took 44 s against 34 s, on busy cores.

**Cause, from reading.** It came with [the check for a log that has gone back](kafka-log-went-back-unnoticed.md). `Fetcher.admit` takes 3 s since a partition's last messages for a silence, in which its log might have been replaced. It then drops what it has fetched, and fetches again from the message before. In a backlog, one round over the partitions takes longer than that.

**Why the check stays.** Without it, the source skips messages unnoticed after a broker's restore, which is worse. The fix to try is to keep the fetched messages, and to fetch only the one before them. It has no test yet.
