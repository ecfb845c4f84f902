# A group of 400 stopped the search for rings

A test with a real broker saved a group of 400 numbers who all call each other, and then a ring of 20. That ring got no alert in six minutes, and status said that the search was behind.

**Found by** the full tests, before any release had it.

**Cause.** [Judging a group by its close look-alikes](../rings-amid-growth.md) counted the triangles of every link in a burst, at every step of a search. Thread dumps showed the scan there.

**Fix.** They are counted only if that can change the excuse, and from each link's shorter row. The results are the same.

**Test.** `KafkaSourceTest.aSourceKilledWithUnacknowledgedBatchesLosesNothing`, in its last step.

**Cost.** None. On a machine with four times as many runnable threads as cores, that group still held the search back by about 90 s.
