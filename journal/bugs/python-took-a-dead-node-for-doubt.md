# With one node dead, the Python client never halved a batch

One of a site's two nodes was dead, and its links were narrow. `ingest` sent the same batch until its patience ran out, and then said `in_doubt`, though nothing had been saved.

**Found by** a tester, on real processes.

**Cause.** A batch is not halved while an attempt is in doubt, since only the same batch can settle that. The client counted every failure of a connection as doubt, even one that was never made.

**Fix.** A failure to connect, or to send the whole request, leaves no doubt. The Java client already took a failure to connect as a refusal.
A code review then showed that a machine which drops every packet still left doubt, because the connection might yet be made. Now a batch that is given up before then is never sent on it.

**Test.** `test_a_node_that_takes_no_connection_leaves_no_doubt` and `test_nor_does_a_machine_that_drops_every_packet` in `test_tercet.py`.

**Cost.** None. If no node takes a connection, the error is now `no_reply` instead of `in_doubt`.
