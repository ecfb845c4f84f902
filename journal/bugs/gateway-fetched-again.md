# While catching up, gateways fetched the same feeds again and again

**Found by** an outage of one site at 2M records/s on separate machines. After its return the WAN carried up to 139 MB/s, nine
times the usual, while T moved no faster than the clock and the lanes' nodes were over 90% busy.

**Cause.** A gateway kept 20 s of epochs behind its furthest reader, and closed a window that nobody had read for 5 s. Both
suit readers that follow the present. But several megabytes are buffered on the way to each reader, and of a thin feed that
is minutes of epochs. So readers that worked in step looked far apart, and each got a window of its own; and readers that
were merely full looked gone, so their window was closed, with up to 36 MB already fetched or on its way.

**Fix.** A reader keeps its place for as long as its stream is open, and a window keeps what such a reader lacks, up to 24 MB.
In the first 88 s after the return the WAN then carried 4.5 GB, against 6.2. It did not make [catching up](../catching-up.md) faster.

**Kept as** `FeedsTest.aReaderThatIsHeldUpDoesNotFetchTheFeedAgain`: 37 MB crossed the link for 20 MB of feed before, under 22 after.
