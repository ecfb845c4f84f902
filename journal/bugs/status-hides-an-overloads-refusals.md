# Status does not say that an overload is being refused

**This bug is open.**

**Found by** a tester, in Chromium against real processes. Batches got 429, while Operations said only that counting was behind, and that the fullest queue was under 1%.

**Cause.** `shortages` in status lists full disks and buffers. A lane that refuses because counting is behind tells nobody but the sender and its own metrics.

**So far.** While counting is behind, the console says that records beyond what can be counted are refused, and what to do. It cannot say whether any are. A lane's report could carry the time of its last refusal, which has not been tried.

**Test.** `ShortagesTest.statusSaysThatAnOverloadIsBeingRefused`, which is marked `@KnownBug`.
