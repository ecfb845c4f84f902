# A backup copied over a data folder mixed two snapshots

*This bug was in the earlier storage, which has been removed.*

**Found by** the simulation's act `OLD_FILES_AMONG_NEW`, in 3 of its first 110 seeds. The act copies old files over the present
ones and deletes nothing, as `cp -r` or `rsync` without `--delete` would.

**Cause.** A slice wrote its snapshots to the folders `a` and `b` in turn, and a large snapshot is several files. So the first file
of an old snapshot had the same path, and therefore the same label, as the first file of a new one. Every checksum was right, and the
slice restored a graph made of both. In these seeds the kernel noticed ("only an empty shard can be filled", "an edge was applied twice")
and halted the node, as it would have at every later start. Nothing guaranteed that it would notice.

Only cramped seeds failed, because with the shipped sizes a simulated snapshot fits in one file.

**Fix.** Each snapshot gets a random folder name that is never used again. The label ties a file to its path, so a piece can now belong
to only one snapshot. The general rule: two files with the same path must never contradict each other. An id inside every piece would
have worked too, at the price of a new format. A test failed without the fix. For the present storage it is `RestartTest.anOldBackupCopiedOverTheFolderDoesNotMixTwoStatesOfAGraph`.
