# A hub's listing crawled while T was frozen

**Seen** in the simulation, seeds 2000052 and 2000089 at the time. With a site away for a minute, one call for a page of a hub's triangles took over 10 s.

**Cause.** A row at T is the present row with the logged changes since T flipped, and each read scanned that whole stretch of the log. Readers shared their scans, but
one step of a listing is up to six reads, one after another. The step was bounded in rows, and not in the distance to T.

**Fix.** `ChangeIndex` sorts the stretch once, and later reads look their rows up. See [reading the past](../reading-the-past.md).

**Two wrong turns.** The first index built each block by a scan of its own, which read the log's chunks several times over, and a search for rings timed out (seed 2000057).
The second made an object for every block in the range. A new cluster's T starts at epoch 0, so the first reader asked for some two billion blocks and ran out of heap. The index now is one
range of epochs, with runs only where there are changes.
