# Hundreds of large calls filled a node's heap

A peer with a node's certificate, or any peer without TLS, could end a node by opening some hundreds of large calls at once.

**Found by** a check with bad frames.

**Cause.** A message had a limit, and so had the calls on a connection, but their product was far above any heap.

**Fix.** All of a node's requests share half of its heap (`RequestRoom`), from the moment a piece is announced until the handler ends. No connection may hold more than is left free.
A request that does not fit is refused with `NOT_READY`, which tells the caller that it was not handled. Nothing waits for room, so nothing can deadlock. One connection gets a quarter of the heap at most, and leaves as much to the others.

| Option that was not taken | Why |
|---|---|
| Stop reading from the connection | Calls take turns by the frame, so none of the half-read ones could finish |
| A fixed limit for each connection | A peer can open many |
| One limit for the node, first come first served | One greedy connection would shut out all heartbeats |

Replies were at first limited only in number. One of over 1 kB now holds room of its connection until it has left the heap, and is dropped with `NO_REPLY` if there is none.

A peer could then still take nearly all of the room, half of the rest with each new connection. Now its connections together hold at most three quarters of what the others leave, which is what its usual two could hold. Callers with unknown names count as one peer.

A peer is known by the name in its greeting, so one that posed as several nodes got the room of each, and left none. Several greedy nodes did the same.
Now a thirty-second of the heap is divided evenly among all peers, and a request within its peer's part is always taken. Anything beyond that is charged to [the heap's budget](../bounded-heap.md#one-budget) too.
`RequestRoomTest` shows both. They were not tried with bad frames on real processes.

**Limits.** A reply counts for at most an eighth of the heap, so that a node of format 9 can still get the patch of a very large epoch. Whoever can pose as a node can use up that node's own room, just as it can send false gossip in its name.

**Tests.** `HostRuntimeTest.aPeerThatFillsManyConnectionsLeavesRoomForTheOthers`, `HostRuntimeTest.repliesBeyondAConnectionsRoomAreDroppedUntilItsCallerReads`, `HostRuntimeTest.requestsBeyondAConnectionsRoomAreRefusedUntilItsHandlersEnd` and `aRequestThatIsCancelledOrHasNoHandlerGivesItsRoomBack`.
