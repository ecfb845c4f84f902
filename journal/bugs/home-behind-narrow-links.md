# T waited for a home that its shadow had long passed

**Found by** `LinkFaultTest.ingestIsRefusedWhenNoPathIsWideEnough`, on the storage in files. T grew 23 s old. Every answer was
exact.

**Cause.** The burst that got in before the refusals began had to reach the site behind the narrow links, which now also reads the
classes of the duty that it shadows. Its many small feeds of credits queued behind that, looked silent, and changed routes again
and again. Its own records got out in time, so the other sites had counted everything, its subscribers included. But T waited for
the tallies at their home. Our first guess was to stop the changes of route, which would have left the queue.

**Fix.** A home holds T back by at most 6 s against its shadow. That is still long enough to slow ingest down. The changes of
route remain, and cost that site time to catch up.

The test then gave 10.6 s, in one run. That run had two parts instead of four and a less crowded machine, so not all of the gain
need come from the fix.
