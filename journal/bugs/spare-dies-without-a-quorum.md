# Without a quorum, the death of a spare's node stops its lane

While most voters are down, a lane used to go on taking batches for as long as its leader and its partner ran. It now stops if the node with [its third copy](death-beside-a-restart.md) dies as well, and refuses batches until a quorum is back. T is frozen meanwhile in any case.

**Found by** an existing test, when the third copy was added.

**Cause.** A writer may leave a copy behind only after it has said so in the registry. Otherwise that copy could later vouch for an end that is too early, and acknowledged batches would be lost.

**Still open.** The third copy is kept, since the stop that it cures needed only one death and one restart.
Noting the spare's departure in the ledger itself, and not in the registry, would not be safe. If the leader then died and its partner came back on an older disk, nothing would contradict a spare that had only been paused, and one old disk would lose batches.

The writer could go on safely only if it knew that the spare will never vouch again. Three ways to know that were considered, and none was built:

- A refused connection does not prove that a process has ended, since a firewall refuses them too. A machine without power refuses nothing.
- A spare that has restarted never vouches for the ledger. But then it is up, which is not this case.
- The spare could vouch only for some seconds after its last append, and the writer wait that long. That lease would have to outlast a failover with an election, so the lane would still stop for ten seconds or more. A spare whose machine was suspended would not know that it had run out.

Each but the second would trade a stop that loses nothing for a small chance of losing batches unnoticed.

**Test.** `ReplicatedLogTest.thePresentLedgerGoesOnWhileTheRegistryIsAway` is unchanged, and is now expected to fail.
