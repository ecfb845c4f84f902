# A tally that had lost its oldest file halted its node

**Found by** the simulation, seed 1000331, which damaged both labels of the oldest file of a tally's log.

**Cause.** Such a file is set aside, and its reader finds an empty one. The tally loaded well from its snapshot and the later
files, but kept the empty file in its list. Its next attempt to trim the log looked for that file's last entry, and the exception
halted the node, as it would have after every start.

**Fix.** Recovery drops empty files at the start of the log, as it did at the end.
