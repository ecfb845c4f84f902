# Idle connections could lock a node's clients out for ten minutes

**Found by** running `HostileClientTest.aCrowdOfIdleConnectionsMakesWay` again and again. It failed in 1 of 13 runs of its
module, and in 6 of 13 when run by itself on a busy machine: a new client got no reply in 20 s.

**Cause.** At the limit of connections the node stops accepting, and idle ones were to be closed after 2 s. Jetty arranges that by
shortening every idle timeout *once*, when the limit is reached. We give a connection its ten minutes back at the end of each
request. If every connection finished a request after that moment, none was closed, and nobody new got in, `/livez` included.
A pool of busy producers that then falls quiet would do the same.

**Fix.** For as long as the node is not accepting, it closes the connections that have served nothing for 2 s.

**Kept as** `aCrowdThatAsksAgainAtTheLimitMakesWayToo`. It failed 7 times in 9 before the fix and 0 in 54 after it; the older test,
0 in 68. A first version of it passed without the fix: one more client may slip in while Jetty is closing the door.
