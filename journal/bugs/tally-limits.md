# Two limits that a tally would have reached with age

**Both were found by** reading.

**1.07 billion subscribers.** A slot of the index had 24 bits for the id and 8 for a tag. The entry that passed the limit was already in the log, so the node would
have halted again at every replay. Now the id takes as many bits as the index needs, and the tag the rest. Slots are still 4 bytes, and nothing stored changed.
The next limit is 51 billion subscribers in one tally, which needs 1.6 TB. Tallies now spill to disk, so nothing refuses ingest before that limit.
`ShardTest` fills one of the 64 shards past the old limit. Nobody has run a whole tally of that size.

**10 GB of history a year.** The whole graph's counts were kept for every epoch, for ever, in each tally. Now every epoch is kept for a day and every minute
for ever, which is 19 MB a year. `at` is rounded down to a minute beyond that day, and `watermark` says so. `GlobalHistoryTest` measures a day's growth.
