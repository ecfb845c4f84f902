# Slow readings pushed the time ahead, and T into the future

**Found by** simulation seed 1000462. Half of the machines' clocks were a year ahead, a split healed, and an answer arrived 54 ms before its own T.

**Cause.** A reading is taken to be half a round trip old. Requests that had waited for the links to return were answered at once,
so their readings erred ahead by up to 0.7 s. Usually the next round corrects that. But every quorum now had a wrong clock in it, so
the latest bound was a year away, and nothing pulled the time back. Within a second every site ran 0.5 s ahead or more.

**Fix.** While the bounds are wide, the earliest one is lowered by the worst error of any reading. `AgreedClockTest` checks it.

**What is left.** Between narrow bounds a slow reading can still move the time for a moment. And clocks that are wrong the other way can
leave the time up to 0.75 s behind, which is within the error that a stamp may have.
