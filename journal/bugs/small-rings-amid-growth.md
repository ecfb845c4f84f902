# Small rings are missed while the network grows fast

A network quadruples in two minutes, by households and circles. Rings of fresh numbers raise alerts, but some rings among the newcomers, who join circles too, do not.

**Cause.** Growth [excuses a group](../rings-amid-growth.md) as far as it brings others like it. A member of a ring of 8 with two circles has about the triangles and the clustering of a newcomer with three circles.

**Still open.** [The scan for slow rings](../slow-rings.md) was expected to help, since it was to judge each number by its own past. But a newcomer has no past, and these links all lie in the same two minutes, so no date tells a ring's from a circle's.
[Five narrower rules](../rings-amid-growth.md#rings-among-the-newcomers) found rings of 12, but none of 8. Each raised more false alerts, or drew its line just above the circles of our own generator.
[Close look-alikes](../rings-amid-growth.md#close-look-alikes) now find most rings of 12, and raise a quarter to a tenth of the false alerts. Rings of 8 and 10 are still missed. One circle in seven holds a whole ring of 8 with the same times, so no rule can find that one.
The direction and the length of the calls might, but they are not stored. Load history as a backfill, and the growth hides nothing.

**Test.** `DetectorTest.norOneAmongItsNewcomers` is expected to fail. It also holds that half of the rings are found.
