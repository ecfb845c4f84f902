# A plain record passed for one of Debezium's deletes

Messages with the fields `source` and `op` vanished if `op` was `d`, `t` or `m`. They became neither edges nor dead letters.

**Found by** a tester, on real processes with a real broker.

**Cause.** Anything with those two fields was taken for Debezium's envelope, and skipped messages were counted nowhere.

**Fix.** A message is an envelope only if both of the operator's `--fields` lead into `after` or `before`. The first idea was to require that `source` be an object, but a plain record may have `source.msisdn`. The source now prints and exports how many messages it has skipped.

**Tests.** `MessagesTest.aPlainRecordWithDebeziumsWordsIsACall`, and `PollLoopTest.tombstonesAndDeletesAreNoDeadLettersAndNoSignOfAWrongFormat`.

**Cost.** None.
