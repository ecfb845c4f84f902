# A slow node replied to a large batch after 5.8 s

The documents promise a reply within 5 s. The batch had 30,000 records, and was refused. Nothing was lost.

**Found by** simulation seed 647, once other fixes had given it a new course.

**Cause.** A node estimates a batch's cost from a sample, which another thread draws if the batch is large. The wait for that thread was not bound by [the batch's deadline](three-deadlines-for-one-batch.md), and nor was the wait for the tallies after it.

**Fix.** Both waits end at that deadline. A batch that has not been sampled by then is refused with `not_ready`.

**Test.** `DeadlineTest.aNodeThatIsTooSlowToWeighALargeBatchRefusesItInTime`. It was not tried on real processes.

**Cost.** Each large batch takes one more task and a timer. A batch that is refused by this was refused before too, only later.
