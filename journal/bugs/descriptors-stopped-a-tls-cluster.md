# Ten seconds without file descriptors stopped a TLS cluster for good

**Found by** a [recorded history](../evidence.md) on separate machines, in two tries of two. No data was lost. `IoErrorTest` makes the
same fault and passed, since it runs without TLS.

**Two causes.**

1. Each new connection to a bookie read the certificate files again. The failure came out as an unexpected exception, which halts the
   node. Eleven of fifteen nodes halted within 2 s.
2. The remaining voters lost their leader and restarted their servers. ZooKeeper's stop joins the thread that accepts election connections, and
   that thread was still in `accept` although its socket had been closed. We think that the JDK's close needs a descriptor too. The stuck
   voter went on describing itself as empty, so the restarted voters rightly refused a cold start.

**Fix.** The certificates are read once, at the start. A voter falls silent before it stops. A stop that takes 30 s halts the node, which is always safe (`BoundedStop`).

**Checked** on the same machines. After 12 s without descriptors no node halted, and the cluster was whole 14 s later. With two voters losing power as well, the other
three got stuck and halted, and the cluster was whole 37 s after the fault. We had also tried to wake the stuck thread by connecting to its port. That did not work, and was removed.
