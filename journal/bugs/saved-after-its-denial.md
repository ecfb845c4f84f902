# A batch was saved after a look-up had denied it

A producer got no reply, because its node was paused or had died. Its look-up said 404. The batch was then saved after all, by that same attempt.

**Found by** a code review, and shown on the simulated runtime and on real processes.

**Cause.** A look-up waited only for batches that had been stamped. An attempt could be in three other places: unread in a paused node's socket, in a paused node that tried once more however late it woke, or on its way to the lane's leader and in the queue there.

**Fix.** Each place has its rule.

- A named batch is refused if its connection has been closed by the time it has been read.
- No batch is stamped after its 5 s have run out.
- A leader remembers its denials (`Denials`), and turns away a batch that was passed on before one. The passing node says which of the lane's seals it had heard of, so this needs no clock. A node that is still at work on the batch passes it on again, and look-ups wait for that.

A 404 is thus final for every attempt that has had its reply, or whose connection was closed 5 s earlier. A request that a proxy holds back cannot be told from a resend, and is saved like one.

**Test.** `DeniedBatchTest`, and `IngestTest.aNamedBatchIsNotSavedOnceItsProducerHasLeft`.

**Cost.** A message between nodes has grown (format 8). A batch that is sent right after its denial waits for the next seal and for gossip, which is about half a second.
A producer that closes its half of the connection before the reply gets a 400 for a named batch. One that sends requests ahead may have its connection closed after a reply, and must send those again.
