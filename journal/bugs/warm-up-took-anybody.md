# The warm-up's ports took anybody on the machine

**Found by** a code review.

**Cause.** With `--jvm-warm-up`, the scratch cluster's ports for calls were open on loopback without TLS, even if the node itself used it. They hold no real data, but they share the node's process and heap.

**Fix.** On a node that uses TLS, the scratch cluster makes certificates of its own, and deletes their keys as soon as its nodes have read them.

**Test.** `WarmUpTest.underTlsItsNodesHaveCertificatesAndLeaveNoKeyLying`.
