# A paused node's old request undid a later setting

`tercet retention 20s --yes` reached a node as it paused, and ended in doubt. The operator took it back at another node with `tercet retention 0`. The first node woke and set 20 s, and every edge left.
In the same way, an old `tercet token revoke NAME` revoked the token that had since been created under that name.

**Found by** a tester, on real processes. A code review found the same gap for the webhook, `accept-loss`, `--accept-leap` and `end-dispute`.

**Cause.** [`seen_version`](order-carried-out-late.md) covered only the sites and the plan.

**Fix.** A change of retention and a revocation are now such orders too. Each says what its sender had seen, and each calls off those that were sent before it, even if it changes nothing itself.
The others are not in the cluster's record, so a node refuses them if the request [may have waited through a pause](abandoned-erasure-took-later-records.md).
A caller of the HTTP API that leaves `seen_version` out is not protected.

**Test.** Three in `LateOrderTest`, `TercetClientTest.soDoARevocationAndAChangeOfRetention` and `AlertsTest.aNodeThatWasPausedDoesNotSetAnOldWebhook`.

**Cost.** One more request for each such command. For 5 s after a pause of 3 s or more, a node refuses those others.
