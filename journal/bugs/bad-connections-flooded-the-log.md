# A stranger could flood a node's log

Each bad connection to the leader's quorum port added 1.3 kB to its log, and each to ZooKeeper's port for clients 94 bytes, with no limit.

**Found by** a security review, on real processes.

**Cause.** ZooKeeper logs an error for each of them.

**Fix.** `RepeatedErrors` lets each class of a library log ten warnings and errors a minute, and drops the rest.

**Test.** `RepeatedErrorsTest`.
