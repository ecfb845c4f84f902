# `tercet verify` said WRONG about a run that it had not checked

**Found by** a tester, on 20 machines, who erased the largest hub of `settled` under load. The command printed "WRONG, with 2 problems: 0 counts checked". The answers before the erasure could be checked only by cutting the histories, and those after it not at all.

**Cause.** The recount of `settled` keeps no graph. It knew that each edge changes at most once: it is there throughout, or it arrives, or it expires. An erased number's edges leave, and come back with its next call, so the recount gave up on the whole run. The command had one word for a broken promise and for a gap in the check.

**Fix.** `ErasedEdges` finds the erased numbers by their fingerprints, makes the records since the first erasure again, and gives each edge of such a number a list of arrivals and departures. All changes have one order: by stamp, departures first, and then by the edge's name. So each triangle is still credited by exactly one change.
After a change of retention, or once the active edges may expire, the earlier answers are checked and the later ones are counted as unchecked. The verdict is then "CHECKED ONLY IN PART", or "NOT CHECKED", and the exit code is still not 0.

**What it costs.** Only a run with an erasure pays: one SHA-256 for each subscriber, and one more pass over the records that followed the erasure. That has not been timed at the real size.

**Held by** `SettledTest.theCountsFollowErasures`, which compares every stamp with a plain graph while a hub is erased three times and goes on being called, and `aWrongCountIsFoundAndARunThatOutlastsTheActiveEdgesIsNotJudged`.
