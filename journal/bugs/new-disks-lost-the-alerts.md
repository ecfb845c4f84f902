# Replacing disks by the runbook lost every alert

A cluster had two sites. One site's disks were emptied, and `status --wait` returned 8 s after its nodes had started. Then a disk at the other site was replaced. All alerts, notes and lists were gone, and status said that redundancy was whole.

**Found by** a tester, on real processes.

**Cause.** The pages of alerts were no part of redundancy. A site's first node fetched them in the background, beginning 10 s after its start.

**Fix.** Every node registers them with its scrubber, as it does its replicas. The check reads each page back, and fetches what is missing. Until it has succeeded after a start, redundancy is not whole.
If no node within reach has a page, status names it. Should every copy be lost for good, only [a restore from a backup](lost-page-had-a-harmful-remedy.md) brings the alerts back into service.

**Test.** `AlertsTest.disksThatAreReplacedOneSiteAtATimeLoseNoPage` and `aPageThatNoNodeHasIsNamedInStatusUntilItIsPutBack`, in `engine`.

**Cost.** Every node keeps every page, and not only those that analysts have asked. After a new disk, whole redundancy waits for one round trip a page, and a full store has 4,000.
