# Our clients could not read a restored cluster's feed while T was frozen

Python's `changes()` failed with `watermark_behind` if the client had asked anything before. Java's did the same, and `tercet changes` waited until T moved.

**Found by** a reviewer in Python, and by reading the code in Java.

**Cause.** [A restored cluster's feed stays one epoch behind a T that stands still](old-watermark-after-a-restore.md#if-the-old-cluster-still-runs). The clients sent that T as `min_watermark`, which no round could reach.

**Fix.** After that refusal, a client checks that the same node has reached the T that it has seen. It then asks again for a round that may end an epoch earlier. A batch that it waits for must still be in the round.

| Option that was not taken | Why |
|---|---|
| Send no `min_watermark` to the feed | A round could lack the client's own batches, or come from a node that is far behind |
| Let the node end the round at T itself | That watermark has no mark, so the original cluster would take it for its own |

**Tests.** `test_changes_follow_another_question_while_a_restored_clusters_t_is_frozen` in Python, `TercetClientTest.aRestoredClustersFeedMayEndJustBeforeAFrozenWatermark`, and the one after each.

**Cost.** Such a round comes only after the first request has waited for its 5 s. Its watermark is less than an epoch before that of the client's last answer. `tercet changes` still waits if an earlier command has seen that T, because the file in which commands keep it may hold a batch's stamp.

**Since.** The feed [resumes only from a position](old-watermark-after-a-restore.md#only-positions), so it no longer trails a frozen T. This fix and its tests have been deleted.
