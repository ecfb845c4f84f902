# What a node does about an I/O error

## The problem

A passing error [was taken for damage](bugs/io-error-taken-for-damage.md). Many places catch a failed read, mostly to find the torn end of a file. The rule had to
hold for all of them, for code not yet written, and in the simulation.

| Option | Why not |
|---|---|
| A new error code, handled by each caller | One forgotten `catch` brings the bug back |
| Halt at the first error | Safe, but a burst of connections at every node would cause a cold start of the whole cluster |
| Retry for ever | A node with a dead disk would look alive, and never tell its supervisor |

## What we chose

`RetryingDisk` lies between the protocol and the real or simulated disk. A call succeeds or the node halts. Only "the disk is full" reaches the caller.

- **A failed call is repeated** with backoff for 30 s. A half-done append is cut off first. Meanwhile the part's other replica carries on.
- **A failed sync halts the node at once**, even if the reason is a full disk. Linux marks the lost pages clean, so a second sync succeeds. A restart alone does not
  help either, since recovery would read those pages from the cache and take them for durable. So `FileDisk` drops the file from the cache before the halt, and fails
  every later sync of that process. We have seen the call being made under `strace`, but have not tried it on a failing device.
- **A sector that stays unreadable is damage**, and halting would only loop. If a read still fails after the 30 s, while a probe file can be written and synced, the
  file is read in pieces of 4 kB and the bad ones come back as zeros. Everything stored has a checksum, so the usual repair takes over, and the rest of the file is
  still good. Failing the whole read would have needed a second repair path in every format.

A file that cannot be *opened*, or a disk that takes no writes, still halts the node at every start. The log names the file, and an operator must act.
