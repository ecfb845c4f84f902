# A new node took a page of alerts for lost

While all machines were being replaced, each new node logged "No node has page 1 of the alerts", although every old node had it. It then no longer held the old nodes back for that page.

**Found by** a developer, in the logs of real processes. No page was seen to be lost there.

**Cause.** A page counts as lost when every node lacks it, except for dead ones that are being removed. To a node that has just joined, all others seem dead.

**Fix.** A leaving node is passed over only once the cluster has given it up, after 45 s. So the removal of a dead node may take that long, if no other node has some page.

**Test.** `AlertHandoverTest`.
