# A healthy node counted I/O errors

A node with a sound disk logged `Retrying after an I/O error`, and counted disk retries. Nothing else went wrong, but an operator might have replaced the disk.

**Found by** a tester, on real processes.

**Cause.** `FileDisk.paths` reads a folder's names, and then looks at each. If a file was renamed or deleted in between, the walk failed, and that passed for an error of the disk.

**Fix.** A file or folder that has been deleted meanwhile is left out. Renames wait for the walk, since it could otherwise miss a file under both names, and purges are reported from it. A data folder that has vanished is still an error.

**Test.** `FileDiskPathsTest`.

**Cost.** A rename may wait for one walk through the data folder.
