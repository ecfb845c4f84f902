# A node with a new host kept its old certificate

**Found by** `ShapeTest`, the first test to change a node's address on real processes with TLS.

**Cause.** `tercet certs` kept every certificate that it found, and the runbook did not mention certificates. The node could call its peers, but they refused it as a server, since its certificate named the old host.
So it and its neighbour each gave the other up. Status pointed the wrong way: it blamed the files of the nodes that had not been restarted.

**Fix.** `tercet certs` renews a certificate that does not name its node's host, and the runbook has that step. Status no longer compares a file with an address that the cluster has changed since the file was read.
