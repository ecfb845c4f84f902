# Clients stayed at an isolated node, and showed its old counts

One node lost its peers, but clients still reached it, and had a healthy node as their second URL. `tercet count` gave an answer that was 42 s old, a running `watch` stayed frozen,
a new `watch` began before the T that `count` had just shown, and `erase` failed. A backup would have stored that node's old T.

**Found by** a tester, on real processes.

**Cause.** After one `no_quorum` the Java client skipped the rest of that site, and nodes that are given by URL all count as one site. The Python client fell back to a local answer at once.
A watch did not carry the highest T seen, and never left a node that kept sending events.

**Fix.** Both clients try every node before they take a local answer. A watch carries the highest T. While it is frozen it asks the other nodes for their T, and moves to one that is further.
It does not move blindly, because a stream that is open is worth keeping when the whole cluster is frozen.

**Test.** `TercetClientTest.anyNodeWithAQuorumIsPreferredToALocalAnswer`, `aWatchCarriesTheHighestWatermarkSeen` and `aWatchLeavesAFrozenNodeForOneWhoseWatermarkHasMovedOn`, and one in `clients/python/test_tercet.py`.

**Cost.** At a site that is cut off, a question waits for each of the site's nodes to say `no_quorum`, within the client's patience, before it gets its local answer.
