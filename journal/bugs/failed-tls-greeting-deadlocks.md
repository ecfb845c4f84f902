# Giving up on a bookie's TLS greeting could lock a client up for good

One run of CI never ended, because `RelayTest` was stuck in closing a client. Run in a loop, the test hung again in its nineteenth round.
A node takes the same path when a bookie hangs up or stays silent before it has granted TLS. The threads that serve its ledgers would then have stood still until a restart. That was not seen on real processes.

**Found by** CI.

**Cause.** When the greeting fails, BookKeeper closes the connection and waits for the I/O thread to finish that, while it holds the connection's lock. If the other end has just hung up, the I/O thread is waiting for the same lock.

**Fix.** `BookieClients` disconnects without waiting. The tests of that module now also have a time limit, and print every thread when they reach it.

**Test.** `TlsGreetingTest` holds the I/O thread while the greeting times out. With the fix, `RelayTest` passed 500 rounds in a row.
