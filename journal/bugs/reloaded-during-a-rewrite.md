# A shard that was loaded again during its rewrite was never rewritten again

**Found by** reading. A gap in the log unloads a shard, and it is loaded again once the gap is filled. If a rewrite was reading its draft back just then, the shard was loaded from the old file,
and the new file became current a moment later. Every later rewrite found that its source was no longer current, threw its draft away, and began again. Answers stayed right, but until the next restart
the log was never trimmed and the delta grew without bound.

300 seeds of random damage did not find it. Reading a draft back takes no time in the simulation, but seconds for a real file.

**Fix.** A rewrite that places a file for a shard that was unloaded meanwhile unloads it again.

`LastCopyTest.aShardThatIsLoadedAgainDuringItsRewriteIsStillRewrittenAfterwards` holds it.

Those seeds did find a smaller leak. The draft of a copy stayed for good if a repair of the log made the copy needless. The scrubber now deletes such drafts once the replica lacks nothing.
