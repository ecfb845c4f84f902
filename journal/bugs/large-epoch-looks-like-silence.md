# One large epoch looked like a dead link

**Found by** `LinkFaultTest.ingestIsRefusedWhenNoPathIsWideEnough`: 17.7 s in a shortened run, and 16.6 s in the first at full length.
In both, T stood quite still for 14 s or more and then leapt to the present. A backlog would have moved it slowly.

Admission holds batches back and lets them in together, so 2.8M records were stamped within a second. Feeds had long been
[sent in pieces of 32 kB](narrow-everywhere.md), but were cut only *between* epochs. One epoch was then a message that took a 2 Mbit/s
link several seconds. By our reading, since such moves are logged only at debug level, the reader gave up on it after 2.5 s, asked by
another path that was no wider, gave up after 5 s, and got it on the third try. Those waits add up to the stall.

**Fix.** The feed cuts inside an epoch too, and a reader that is in the middle of one stays on its path for up to 6 s.
Inside a site nothing is cut any more.

Twelve shortened runs on four 8-core machines then passed. The last on each had T at most 6.3, 7.9, 8.1 and 8.2 s old. In the simulation,
400 seeds passed with pieces of 200 bytes.

We first thought of letting held batches in more gradually. That would have hidden the bug until a producer sent one large batch.
