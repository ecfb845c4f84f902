# The scrubber vouched for shard files that a restart would not find

**Found by** comparing the graph's scrub with the tally's. It read each file through the handle that was already open, which starts behind the label and outlives the file's name. So a file whose first sector
was lost, or that had been deleted, counted as a verified copy until its next rewrite, up to six hours later. Other copies may be deleted on the strength of that.

**Fix.** The scrubber also opens each file afresh. If that fails, the file is repaired from the open handle, which needs no other replica.

`LastCopyTest.theScrubberFindsADamagedLabelAndALostName` holds it.
