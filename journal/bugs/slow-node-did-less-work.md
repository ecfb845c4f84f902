# A slow node kept its work, because it did less of it

A node was five times as slow as the others, and held its team up. It was found slow in one spell, but not in two in a row, so it handed nothing over.

**Found by** `HandoverTest`, when [a change of admission](../seen-counted.md) gave it a new course.

**Cause.** A node compares the time that its leaders worked in 3 s with that of the same parts at the other site. But it cannot work for longer than those 3 s, and falls behind instead.
In the test it did a quarter to a third of the other site's work. So it seemed only 1.7 to 3.1 times as slow, where the threshold is 2.

**Fix.** The other site's time is scaled to the work that the node itself did. At least half of it counts, since work is reported only when an epoch ends.

**What was tried.** On an earlier course of the test, the node was found slow so late that its whole team had fallen behind, and its neighbour no longer counted as having room. A rule that excused that neighbour did not help on this course, and was dropped.

**Test.** `HandoverTest.aSomewhatSlowMachineKeepsAGraphThatItsNeighbourWouldReadFromDisk`.

**Cost.** None was measured.
