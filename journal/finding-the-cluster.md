# How a starting node finds its cluster, and when it founds one

## The problem

A node took the voters from its configuration file, and founded a cluster whenever those voters had an empty registry. But the manual has the operator hand out the *new* file before a change, so the file says what is wanted and not what is.
That gave [a second, empty cluster](bugs/new-machines-found-their-own-cluster.md), [changes that never ended](bugs/file-names-the-wrong-voters.md), and [a restore that came up empty](bugs/start-during-a-restore.md).

## Finding the voters

| Option | Why not, or why |
|---|---|
| Refuse a change of more than one voter | The nodes are started before the replan, and it would take back a documented step. |
| Read the topology from the voter's own copy of the registry | Only voters have one, and it may hold a change that was never committed, which would put two nodes in one seat. |
| Ask the nodes of the file | Not enough by itself: the file may name no other running node. |
| Keep the committed topology on each disk | Not enough by itself: a new node has none, and an old one may have missed a change. |

We built the last two together (`node.Discovery`, `node.Roster`). The record's version says which of two topologies is newer. The voters also call every missing node twice a second, since a new node's file may name none of them.
Addresses still come from the file, because after a move of all machines only the file has them. As a second guard, a voter joins a running quorum only if the record that it reads through that quorum gives it the seat.

## Founding

Empty machines whose file names only each other are in exactly the state of a first start. No rule can tell the two apart without being told.

| Option | Why not, or why |
|---|---|
| Found only on an explicit order | Chosen, at the second attempt. It is the only complete answer. It was rejected at first because a new deployment then takes one more step. |
| An option, `--join`, that forbids founding | Built first, and removed. It protected only those who remembered to add it. |
| An option that allows founding | It stays in the service's definition, and then protects nobody. |
| A mark outside the data volume | A container has no such place, and a new machine has no mark. |
| Put the cluster's name in the file | A file without the name must still found a cluster, so it protects no more than a flag, and older nodes refuse unknown fields. |
| Give silent nodes some seconds, and then found | A slow boot would decide whether data is lost. |
| Found only when every node of the file says that it is empty and knows of no cluster | Chosen too. One node with data, or one that does not answer, is enough to prevent it. |

The order, `tercet found`, is a lock on a file in one node's data folder. A file by itself could be left under a mount point, and come to light years later when the volume fails to mount. A lock ends with its process.

A file whose nodes were all on loopback used to count as its own order, until a node had left marks beside it and beside its own folder. [Marks can be lost with the data](bugs/new-machines-found-their-own-cluster.md), so that exception is gone. `cluster up` holds the order itself, for a cluster that it has created and that has never been up.

An order can still be mistaken. So `replan` asks each new node whose it is: a cluster that consists of new nodes only and has no edge is disbanded, and any other makes the replan fail.
Disbanding counts the edges, closes every node to clients, waits until no acknowledgement can follow, and counts again. The folders are set aside, and not deleted.
A node says for 1.5 s that it is founding before it does, and `replan` waits for such nodes. So it either invites all of them in time, or finds their cluster finished.

## What it costs

A first start needs every node of the file and one more command, and takes 1.5 s longer.
Nodes of format 9 neither ask nor answer, so a cluster has none of this until they are upgraded.
