# One listing of the past filled a disk, and T froze

A node had 47 MB free. An analyst listed a subscriber's triangles as they had been 70 s earlier. That filled the disk, and T stood still.

**Found by** a code review, and then on real processes.

**Cause.** A read that goes far back builds an index of the changes in scratch files, and nothing looked at the free space. Once the disk was full, the rest went on the heap.

**Fix.** Whoever asks for a scratch file must say how much of the disk has to stay free. The index leaves 1 GB, twice the amount at which ingest is refused. If it does not fit, it is dropped, and readers go through the log itself.
Tallies that spill and the fingerprints of backfills leave 256 MB.

**Test.** `GraphReadsTest.aReadOfThePastTakesNoRoomThatTheDiskCannotSpare`.

**Cost.** On a disk with under 1 GB free, each read that goes back more than a minute reads the log for that time.
