# Removed nodes could take confirmed notes with them

A number was put on the watch-list while the third site's first node was down, so its page was on the first nodes of two sites. One change removed both. They were let go, and the page was no longer at two sites.

**Found by** a code review, and then shown on the simulated runtime.

**Cause.** A removal waited for replicas, lanes and votes, but not for alerts. It was left to the background work to fetch their pages in time. New pages also went to a site's first live node, even if that was leaving.

**Fix.** New pages go only to nodes that stay. Before a site's leader lets a node go, it saves every page at two sites on such nodes, and then writes the manifest again, so that a change which is under way starts afresh.
Every change reads from the registry who is leaving, since gossip may be late. A page that is out of reach holds the removal up, and status says that it waits for the alerts. One that every node says it lacks does not.

**Test.** `AlertsTest.removedNodesHandTheirPagesOverBeforeTheyGo`, `aNodeThatIsLeavingDoesNotCountAsACopy` and `aPageThatNoNodeHasDoesNotHoldUpARemoval`, in `engine`.

**Cost.** For a removal, each site sends all pages to its nearest neighbour once, one page at a time. Each change to the alerts reads one more document, while its pages are being copied.
