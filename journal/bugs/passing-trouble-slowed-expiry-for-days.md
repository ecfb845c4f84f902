# A passing trouble slowed expiry for days

A very large graph was started 100 s late, and its slack of retention tripled, to 71 hours. The erasure of a hub had the same effect.

**Found by** a developer and a tester, on separate machines.

**Cause.** The pace goes by the cost of the last 64 epochs, which is high on cold caches. That is right while it lasts. But a slower pace could be undone only after two of its periods, because the edges that it leaves behind would crowd a faster timetable. And it was looked at again only after an eighth of a period.

**Fix.** A pace that has slowed a running window is on trial for the first half of its period. It is surveyed again after 15 s, and then at intervals of half its age. The crowding is known, since it follows from the share of the period that has passed. So the pace is undone if the faster one would bear that, and a quarter more.
It is undone only in full. At first a survey during the recovery could choose a pace halfway, which took the last setting that was free for speeding up, and so stayed.

**What was not chosen.** Waiting for warm caches before slowing would leave T stale if the edges really are costly.

**Test.** `PassingTroubleTest`, on the simulated runtime. It was not tried on real processes.

**Cost.** Slowing and undoing take two of the seven settings, and undoing needs four to be free. So of several troubles within one window, only the first two are undone early.
