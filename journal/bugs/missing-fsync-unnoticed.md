# No test noticed when the fsync was removed

**Found by** planting the bug. With the fsync taken out of `FileDisk`, the module's tests and 300 seeds passed. The simulation drops unsynced writes, but it
does not run `FileDisk`. The real-process tests do, but SIGKILL leaves the page cache intact.

**Fix.** `FileDiskSystemCallsTest` runs the real class in a child process under `strace`, and compares the writes, syncs, renames and deletions with the exact
sequence that durability needs. We chose that over a seam for counting calls inside the class, since the seam would itself have been untested. `strace` can also
make a call fail, so the same test covers a failed fsync, `EMFILE` on a folder and `EIO` on a read. It takes 3 s, and is visibly skipped where `strace` cannot run.

| Planted | Tests that fail, of 4 |
|---|--:|
| No fsync of a file | 2 |
| No fsync of a new file's folders | 2 |
| No fsync of the folder after a rename | 1 |

It shows that the calls are made, not that a device honours them.
