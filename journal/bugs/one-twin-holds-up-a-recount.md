# One full disk kept T frozen after a retirement

*This bug was in the earlier storage, which has been removed.*

**Found by** reading, then reproduced by `EngineTest.aReplicaWithAFullDiskDoesNotHoldUpARetirement`.

**Cause.** A new generation took over only once the slower of each part's live replicas had reached T too. That is a
courtesy while the old generation still answers. After a retirement the old one cannot move, so one replica that was alive
but stalled froze T, although its partner had long finished the recount.

**Fix.** The slower replicas are no longer waited for once the new generation is 5 s past T, which shows that the old one
has stopped. What protects the data is unchanged: every part must have on disk all that the lanes have dropped.
