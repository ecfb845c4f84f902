# A busy node replied to batches after 6 s

Within 13 s of ten cold nodes becoming ready, on cores that were fully busy, seven batches waited up to 6.1 s for their replies. The documents promise 5 s.

**Found by** a tester, on real processes. A second run, with sixteen nodes on nine cores, had waits of up to 6.6 s.
In that run, sites also went up to 22 s without an acknowledgement after all nodes had restarted. Neighbours took each other for silent for about 10 s, and then fenced each other's lanes. That was not traced further, and this fix does not address it.

**Cause.** A batch's deadline was kept by a task, and a node's tasks take turns. The wait for the first turn was not counted, and a task that got no turn at its deadline could not reply. For a large batch, the check for room was not counted either.
The tester's record cannot show which of these it was, or whether the node had been slow to read the requests.

**Fix.** Both waits count towards the deadline. The thread that has read the batch replies by itself after 4.95 s: with a refusal if the task has not begun, which it then never does, and otherwise with an unknown outcome.
A process that gets no processor at all still replies late.

**Test.** `BridgeTest.aBatchWhoseTaskGetsNoTurnIsRefusedInTimeAndNeverSaved` and the test after it; `IngestTest.theCheckForRoomCountsTowardsABatchsTime`.

**Cost.** A batch that would have been acknowledged late may now have to be sent again.
