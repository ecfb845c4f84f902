# Voters reach each other through other voters

**Problem.** ZooKeeper's leader could not reach two sites, and then one of its two followers died. Every site answered `no_quorum` until the network was mended, 43 and 63 s later, though three voters reached each other.
The election's logs showed the cause. The old leader had the newest log and the highest id, and its last follower passed that vote on. The three elected it, failed to join it, and elected it again.
Status named only the dead node.

The aim: voters that are a majority, and are joined in any way by links that work in both directions, have a leader within 10 s.

## Options

Only the last was built. The others were worked through against ZooKeeper 3.9's election.

| Option | Why not |
|---|---|
| Ignore a candidate that has failed to lead | Each failure takes 4 s, and two bad candidates take too long |
| A voter that reaches no majority stays out | A voter at the end of a chain reaches no majority, and may be needed for one |
| It votes but does not stand, and others vote only for those that they reach | It needs three changes inside the election, one of which lets a voter follow without having seen a quorum. The rules for [old disks](cold-start.md) rest on that. It also fails in a ring of five that loses its leader: the two ends have the newest log, and neither reaches a majority |
| Carry ZooKeeper's connections round the broken links | Chosen. The election and its safety are untouched, since ZooKeeper sees only a slower link |

## The design

- Each voter asks the others for their paths four times a second, through the nodes' own network (`Routes`). The fewest hops win, so a link that works is used directly, as before. So is one to a voter for which no path is known.
- ZooKeeper dials a local port for a voter that needs a detour. The bytes go from node to node in numbered pieces, and into that voter's own port (`Detours`, `Pipe`). TLS and the password work from end to end. A lost piece ends the connection.
- When the path to a voter changes, the election's connection to it is closed (`ElectionConnections`). It has no timeout, and one that works in one direction brings votes for a voter that nobody can follow. This takes a field of ZooKeeper by reflection.
- A voter that is still joining a leader hangs up if the path changes, or was lost in the last 3 s. One that already follows is left to ZooKeeper's own timeout, so a busy node's late reply cannot unseat it.
- A detour ends once the direct link has worked for 10 s. If the leader needs that follower, this costs one more election.

In the case that was found, the leader now keeps all its followers, and the death causes no election.

Status says `enough voters are up, but ... gets no answer from a majority` when T is late and the node's last regular write to the registry has failed. Before, it went only by who was alive.

## Measurements

`PartitionShapesTest` runs five real voters in one process, behind links with a round trip of 150 ms that can be cut in each direction. Its sweep draws two shapes in a row for each seed, in which half of the links are dead or work one way, and the second often loses a whole voter.
The time runs from the cut until every voter of the majority has committed a write. It cannot be under 2.5 s. Four to six sweeps shared four cores with other tests.

    bin/test -pl :tercet-bookkeeper -am -Dtest='PartitionShapesTest#sweep' -Dtercet.shapes=0..200 -Dsurefire.failIfNoSpecifiedTests=false

| Build | Shapes | Median | p99 | Worst | Over 10 s |
|---|--:|--:|--:|--:|--:|
| No detours | 100 | over 20 s | | | 59 |
| Detours | 400 | 4.6 s | 8.0 s | 10.5 s | 1 |
| And hanging up on a leader that is out of reach | 400 | 4.6 s | 6.9 s | 8.5 s | 0 |

In the slow runs of the second row, voters had elected one that had just dropped out of reach, and waited 4 s for it. In the worst, the test's links were also at fault: a voter that was asked to call back did so past them. That was mended for the third row.

The case that was found was then repeated once on ten real nodes, on four cores at 1,500 records a second. T stayed fresh through the partition and the death, and no site waited over 4.0 s for a default answer, or over 6.2 s for an acknowledgement.

## Limits

- Only voters' nodes carry a detour, and only those of format 11. An older voter is dialled directly, as before.
- Paths are judged on the nodes' port. A firewall that blocks only ZooKeeper's ports gets no detour.
- A voter that restarts still [asks the others directly](cold-start.md) whether it may vote. If there is no quorum without it, it needs direct links to enough of them.
- A leader may stay behind slow detours, and every default answer then waits for those.
