# An alert that had left the list still took a verdict by its tick

**Found by** a tester, in Chromium against real processes. Two alerts were ticked. One became a part of a larger ring and left the list, and the key for benign then closed it too.

**Cause.** An earlier fix took the ticks away only when none of them showed any more. A verdict's conditions did not help, since the part's own members had not changed.

**Fix.** Each tick ends with its row. If the list has not been refreshed yet, the verdict is refused, and the message names the larger alert.

**Test.** `ConsoleEditsTest`, in the step `aTickEndsWithItsRowThoughAnotherStays`.

**Cost.** A tick is also lost when new alerts push its row beyond those that are loaded.
