# Debezium's topics got wrong dates, or stopped the source

| The topic | What happened | Cause | Now |
|---|---|---|---|
| A column of local times | Every date was eight hours late in Singapore, and `--time-zone` was ignored | Debezium writes the wall clock as a number since 1970, as if it had shown UTC | The schema's name for the type makes it a local time |
| 2,500 old rows were deleted | The source stopped, also after a restart | Each delete counted as a message without its fields | Deletes, truncations and tombstones are skipped |
| A `NUMERIC` column, in JSON | The source stopped, and blamed the lack of `--region` | Connect writes a decimal's bytes in base64 | It is decoded by its schema. Without one, the reason names the converter's setting |

**Found by** a tester who typed messages in the forms that Debezium and Kafka Connect document. Neither was run, then or for the fix.

**Without a schema** a local time and a moment are the same number. Reading it in the given zone would make true moments early, which no later load mends. So the source refuses to guess in the two cases that show a doubt: the message is in Debezium's envelope and no zone is given, or the zone is not UTC. `--local-times` or `--time-zone UTC` settles it. An unwrapped row without a schema and without `--time-zone` shows no doubt, and is read as a moment.

An unwrapped delete keeps the row's fields and adds `__deleted`. It used to be saved as a call, so deleting an erased subscriber's rows from the table would have brought the number back. It is skipped too.

**Tests.** `MessagesTest.debeziumsLocalTimesAreReadInTheGivenZone` and the three after it, and `PollLoopTest.tombstonesAndDeletesAreNoDeadLettersAndNoSignOfAWrongFormat`.

**Cost.** Tombstones no longer go to the dead letters. A source that had a needless `--time-zone` beside numbers since 1970 must drop it.
