# The remedy for a lost page of alerts gave up edges

If every copy of a page of alerts is lost, redundancy is never whole again. Status then said to restore a backup, which gives up every edge since that backup. It also asked for "a file that has it" without naming one. The runbook's row for that message blamed the disk, and said to replace it.

**Found by** a tester, by reading, and then shown on real processes.

**Cause.** The message was written for the alerts alone, and had no row of its own in the runbook.

**Fix.** Status names the file, which must go back to the node that it came from. For a page that is lost for good, it says to take a new backup `--without-alerts` and to restore that, which keeps every edge. The runbook says the same.
Redundancy still does not become whole in the old cluster, since confirmed data is missing there.

**Test.** `AlertsTest.aPageThatNoNodeHasIsNamedInStatusUntilItIsPutBack`, in `engine`.

**Cost.** None. The remedy still takes a new cluster, which begins without alerts or lists.
