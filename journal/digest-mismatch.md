# ZooKeeper's "digest mismatch"

While one cluster was being founded, one voter logged `First digest mismatch on txn` for `/tercet`. Two voters in runs with faults have logged it for other documents. It could mean that a voter's registry differs from the leader's.

**A sound voter can log it.** Each write carries the digest that the whole tree should have after it. A voter that joins late gets a snapshot, which the leader makes while writes go on, and then all writes since the snapshot began.
So it applies some writes to a tree that already has later ones, and the digests differ until it has passed them. That does no harm, since each write sets absolute values. `/tercet` is the likeliest name, because every read of the registry writes to it first.

We tried this on three real voters in one process, under six readers, and read ZooKeeper's `DIGEST_MISMATCHES_COUNT`.

| The third voter | Rounds with a mismatch |
|---|--:|
| Joins with an empty disk | 0 of 14 |
| The same, with the leader's snapshot held up for at most 150 ms, by a lock on the tree's root | 1 of 16 |
| It is then restarted, and replays its log on that snapshot | 5 of 6 |

A round had at most 49 mismatches, although 500 more reads followed, each with its write. A tree that really differed would have failed at every one.

We had expected the joining itself to show it, and it rarely does. The three real cases were not traced, so this is their likely cause, and not a proven one. Tercet does not act on the message, and would not notice a mismatch that lasted.
