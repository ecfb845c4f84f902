# Status said redundant before a new voter knew that it was one

**Found by** `ChangeTest`, which removes a voter, waits for `redundant`, and kills another. T stood still until the test gave up, five minutes later.

**Cause.** A node that becomes a voter reports that it has yet to catch up, but only once it has read the record that says so. By its log, this one had not read it two seconds later.
It was probably connected to the very voter that left. Its old report showed no problem, so status said `redundant`. With the second voter dead, one of three was left, and the record could no longer be read.

**Fix.** Status lists a repair until each live voter reports a record at least as new as the one in which it became a voter.

**Held by** `RedundancyTest`, and by `ChangeTest` when the timing is unlucky.
