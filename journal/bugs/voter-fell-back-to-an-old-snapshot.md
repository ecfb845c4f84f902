# One flipped bit on one voter lost an acknowledged edge

**Found by** stopping ten nodes, flipping one bit of one voter's newest ZooKeeper snapshot, and starting them again. Of four runs, one
lacked an acknowledged edge and one froze for good. The tests had a corrupt disk and a cold start, but never both.

**Cause.** ZooKeeper passes over a snapshot that fails its checksum and loads an older one, here the empty one that a voter starts
from. It replays the log on that, and votes with the newest transaction id and an almost empty tree. Reading its source showed more of
the kind:

- A damaged length or end marker in the log counts as the end of that file, and the next file is replayed across the gap.
- A truncated log or a deleted snapshot looks like one that was never written.
- The two epoch files have no checksum, and the epoch outranks the transaction id in an election.
- A snapshot whose write fails, on a full disk say, can be put in place unfinished.
- A leader sends a lagging follower its log from the disk, gaps included.
- A folder that cannot be listed, for want of a file descriptor, counts as new.

| Option | Verdict |
|---|---|
| Delete the empty snapshot | Mends the one case that was seen |
| Require consecutive transaction ids | Misses a lost tail, and a gap that ends where a new epoch begins |
| Call any unfinished transaction damage | One power cut can tear every voter's log, and then none could start |
| ZooKeeper's tree digests | They do not see a lost tail either |
| **A manifest of what has been synced** | Chosen |

**Fix.** `VoterFiles` keeps 44 checksummed bytes beside ZooKeeper's files: the newest snapshot, how many transactions follow it, and both
epochs. They are overwritten after each sync of the log. That needs no sync of its own, because an older manifest asks for less. A voter whose
files do not match counts as empty, and `ColdStart` lets no empty voter start without a leader. The scrubber runs the same check on a
running voter, which then writes a new snapshot from memory.

**The price.** With most voters empty or damaged, the cluster now waits for an operator, where it used to start from the best of what was left.

**Kept as** `VoterFilesTest`, which flips a bit of every byte of every file, truncates each at every length, and deletes each. It found two
cases that the first check missed: an empty log file that is not the last, and a flipped bit in the padding after the last transaction.
`ColdStartFaultsTest` pairs such faults with a cold start of real voters. After the fix, one run of the ten nodes had all of its 1,847 edges.
