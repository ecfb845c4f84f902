# A relay overwrote a saved ledger entry in spite of TLS

A relay without a certificate put an add request, less its last byte, behind a node's request for TLS. Entry 0 of a live ledger then held the relay's text, with a good checksum.

**Found by** a security review, on real processes.

**Cause.** BookKeeper's connections begin in the clear. Plain bytes waited in its frame decoder, and the first byte under TLS completed them. A bookie's replies could be forged in the same way.
Besides, a bookie's client accepted any certificate of the cluster, so a relay could lead both copies of a ledger to one node.

**Fix.** At both ends, `Greeting` stands before the decoder. It lets through one message, which must ask for TLS or grant it, and hangs up on any other byte before the handshake has succeeded.

A caller also says whom it wants, and any other node refuses it. A certificate cannot settle that, since it names hosts, and nodes may share a host or an alias.

| Port | Where the caller says it |
|---|---|
| Bookie | In the handshake, as the server's name |
| Calls | In a header of each call |
| Elections | In the first bytes under TLS |
| ZooKeeper's quorum and clients | Nowhere. Only a leader listens on the first. On the second any voter will do, because every read goes through the quorum. |

**Test.** `RelayTest`, and `HostRuntimeTest.aNodeDoesNotAnswerForAnother`.

**Cost.** Calls and elections change, so all nodes must be upgraded together. BookKeeper has no hook for a bookie's new connections, so `BookieGate.guard` sets one of its fields by reflection.
With a version of BookKeeper that lacks the field, the bookie does not start.
