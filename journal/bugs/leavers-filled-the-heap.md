# With retention on, a site that stayed away filled the other sites' heaps

One site was cut off while 3 million records between one-time numbers arrived and expired. A node with a heap of 512 MB held 2.16 million tombstones in 302 MB, and died after the links were healed.

**Found by** a code review, and then on real processes.

**Cause.** A subscriber who leaves a tally keeps a tombstone until T has passed. Each took 140 bytes in three skip lists on the heap, and a snapshot brought them back at every start.
Those who were waiting to leave took 20 bytes each, with no fault at all.

**Fix.** Whatever grows with the subscribers lies in the tally's `Pool`, which spills to the disk beyond the tallies' share of the memory. A tombstone takes 40 bytes there, and a place in the queue of `Emptied` takes 16.
A snapshot reads the tombstones a frame at a time. Its format is the same.

Making a tally wait for T once it has many tombstones was tried too. No node died, but catching up took minutes longer.

**Test.** `ForgettingTest.thoseWhoLeaveWhileTIsFrozenAreKeptInThePools` and `TombstonesTest`, in the module `tally`.
