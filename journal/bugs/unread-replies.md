# Replies that nobody read could fill the heap

An analyst could ask for a long list on a thousand connections, and read each reply slowly. A full list has 12 MB. A stranger could do the same with `/metrics` and `/openapi.json`.

**Found by** a security review. On real processes, it ended a node only if its heap was badly divided.

**Cause.** A reply stays on the heap until it is written, and by then its request had given its quota back.

**Fix.** An answer of over 16 kB is charged to a quota until it is written, and gets 429 if there is no room. All callers without a token share one half of that quota. Operators are not charged.
The reply to a change cannot be refused, so requests about alerts and lists take turns, and a turn lasts until its reply is written.

**Test.** `LimitsOnStrangersTest.unreadAnswersHoldOnlyTheirTokensShare` and `aChangeWaitsUntilEarlierRepliesAreRead`.

**Cost.** An analyst's token runs four requests about alerts at a time, and an operator's 16.
