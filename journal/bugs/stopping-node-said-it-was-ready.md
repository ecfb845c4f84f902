# A stopping node said that it was ready, and dropped its requests

Callers behind a load balancer got failures in every orderly stop. Nothing was lost.

**Found by** [plain HTTP callers in a rolling restart](../rolling-restarts.md).

**Cause.** `/readyz` succeeded all through the handover, so a balancer found out only when the port had closed. The engine then stopped before the HTTP server, under the requests in flight.

**Fix.** `/readyz` fails from the signal on, while everything else is served. After the handover the node takes no more connections, and gives the open ones a second to get their replies.

**Test.** `StopTest` covers the server. The order of the steps in `Node` was checked only on real processes.

**Cost.** A stop takes up to a second longer if a connection is open.
