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

**Test.** `RestoreTest.theOldClustersWatermarksAndCursorsAreGoneAfterARestore`.

## If the old cluster still runs

Its watermarks are then later than `began`, so that fix missed them. The feed's watermarks now say who gave them. All records are stamped at an epoch's end, so each of the 249 milliseconds after it has the same rows.
A cluster that was never restored gives the epoch's end itself. A restored one adds 1 to 249 ms, by a hash of its seed. Each answers any other `since` with a 410, so the command, HTTP and both clients are covered by one check.

An export's watermark has no such mark, so `since=0` now gives the snapshot. A marked stamp can be given only once T has passed it. So a restored cluster's round waits for one more epoch, and stays one epoch behind while T stands still.

| Option that was not taken | Why |
|---|---|
| Resume with the cluster's name beside the stamp | It is exact, but `--after STAMP` alone must go on working, and would have stayed wrong |
| Record each watermark that was handed out | Two clusters with a feed each hand out the same stamps, and every round would need a write through the quorum |
| Answer a doubtful stamp with a snapshot | It does not name those whom only the other cluster knows |
| Mark every cluster's watermarks by hash | We had rejected this before, since some pairs get the same mark. Keeping one mark for originals makes the usual pair certain |

**Tests.** `RestoreTest.theWatermarkOfAClusterThatStillRunsIsRefused` and `aRestoredClustersFeedHasWhatWasCountedAndGoesOnWhileTStandsStill`.

Two real clusters of three nodes ran side by side, one restored from the other. Each refused the other's watermark with `history_gone`, and resumed from its own. An export at the restored one's marked watermark worked.

## Positions among the alerts

A restored cluster numbers its alerts from the time of the restore, far above the original's. So a reader of `/v1/alert-feed` or `/v1/alert-events` who moved back to the original skipped every alert in silence.
A position that the cluster has not reached now gets a 410. A reader who moves the other way gets every alert that the restored cluster raises, as before.

**Test.** `RestoreTest.theOriginalRefusesAPositionAmongARestoredClustersAlerts`.

## Positions

A stamp has no room for a whole name. So a round now also ends with a position, `WATERMARK@CLUSTER`, and a node goes on only from its own. The command, the topic and Java's `ChangeFeed` use positions, and Python gives one with each round.
The command notes the last 4,096 positions that it has printed, so `--after STAMP` is checked in the same way where it was printed for exactly one cluster.

| Option that was not taken | Why |
|---|---|
| Refuse a bare watermark | It was built and passed its tests, and it let `Progress.began` and the marks be deleted. But `--after STAMP` and `since=STAMP` are promised, and every existing reader would have needed a snapshot in each round |
| Mark the watermarks of clusters that were never restored | Every feed would trail a frozen T by an epoch, `at` could no longer be an export's watermark, and one pair in 249 would remain |
| Count restores in the backup's manifest | It does nothing for unrelated clusters |

**Tests.** `RestoreTest.thePositionOfAnUnrelatedClusterIsRefused`, `PrintedPositionsTest` and `OtherSystemsTest`.

**Cost.** Java's `ChangeFeed` takes positions in place of stamps, and it and the command need upgraded nodes.

## Only positions

Two unrelated clusters give the same watermarks, so the request of a reader who has moved is, byte for byte, that of one who has not. While bare watermarks were accepted, two running clusters took each other's if neither was restored, if `epoch_ms` was 1, or if both had the same mark.

So the option that was turned down above was taken after all: any `since` but 0 must be a position. A release has given positions since format 10, so every reader has one. That deleted `Progress.began`, the marks in a restored cluster's watermarks, the command's file of printed positions, and [the clients' second question for a feed that trailed a frozen T](frozen-feed-refused-our-clients.md).

**Tests.** `RestoreTest.thePositionOfAClusterThatStillRunsIsRefused` replaces the tests of watermarks that are named above. `ChangesCommandTest`, `OtherSystemsTest` and Python's tests show the refusal.

**Cost.** A reader that has kept only the watermark must add `@` and the cluster's name once. While a restored cluster has nodes of both releases, a round can fail with a 400, since an older node wants a marked stamp. The next start goes on.
