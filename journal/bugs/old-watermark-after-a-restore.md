# A restored cluster took the old cluster's watermarks and cursors for its own

A reader of `tercet changes` has its rows at some watermark S. The cluster is lost, and is restored from a backup that was taken before S. With `--after S` the new cluster listed only what it had changed itself, so the reader kept counts that the restore had undone.
A new, empty cluster did the same. And an export or a listing of contacts or triangles went on from the old cluster's cursor, which gave pages of two graphs under one watermark.

**Found by** reading the code.

**Cause.** A restored cluster's T runs from the backup's watermark to the present, so S is a valid stamp there too.

**Fix.** The write that first moves T also records that epoch, as `Progress.began`, and an earlier `since` gets a 410. While a backup's edges expire, T can begin far behind the clock, so `began` is no earlier than 3 s before the agreed time.
Every cursor now holds a tag of its cluster. `tercet changes` also checks the cluster's name after each round, before it gives the watermark.

| Option that was not taken | Why |
|---|---|
| The founder's own clock, in the cluster's record | It may be wrong by any amount |
| Refuse `at=S` too | That answer is right for this cluster, and the scans for rings ask for such stamps |
| Put a tag into a watermark's last two digits | One cluster in a hundred would have the same tag |

**What remains.** A stamp cannot say which of two clusters gave it, if they ran at the same time. The manual tells a reader who moves between such clusters to start again, and a Kafka topic is refused in any case.

**Test.** `RestoreTest.theOldClustersWatermarksAndCursorsAreGoneAfterARestore`.
