# Commands that said they had succeeded

A review of access, backups and forgetting found about twenty cases in which a command exited with 0, and the thing was not done. One rule came of it: a command does what it says, or fails, or
says what is left. This page has the cases in which there was a choice. [The list of bugs](bugs/success-reported-too-early.md) has the rest. The choices were made by reasoning, and not by measuring.

## Tokens after a restore

The first idea was to put the revocations into the backup. That misses every token that is revoked after the last backup, and a stolen token is a likely reason for a restore.
So a restored cluster is founded with one revocation, of all tokens that are older than the restore. It needs nothing from the backup, and so works for old ones too. The price is that everybody needs a new token.

## The ids of alerts

A backup cannot know how many alerts came after it. Ids could skip a fixed number, but two restores of one backup would then collide. They could begin with the cluster's name, but followers compare them as numbers.
So a restored cluster goes on from the time in milliseconds. A scan raises far fewer than a thousand alerts a second. The ids become 13 digits long, which JavaScript still holds exactly.

## A second backup at one watermark

Folders are named by their watermark, and T stands still in an outage. Refusing the backup would be honest, but an outage is when people want one. So the new backup writes files with new numbers into the same folder,
and replaces the manifest last. Until then the old one is whole.

## A backfill

An edge carries only its stamp, and every batch of an epoch has the same one.

| Option | Against it |
|---|---|
| A flag on each edge | It would pass through lanes, messages, shards and their files, and cost every record something |
| Epochs that are set aside for backfills | Live batches would wait for the next ordinary epoch |
| Trusting the role alone | An honest load of a year's calls would still switch alerts off for hours |
| The node that took the backfill remembers its edges | It forgets them when it stops, or after 8 million |

The last was chosen, since it leaves the data's path alone. A scan asks only about the edges that it has read, and only while a backfill covers their stamps. At first, when the node could not say, the scan took all edges with those stamps for old.
That let a loader hide any ring, by restarting or by sending more than it could remember. Now an edge is old only if its loader says so, and an alert with a doubtful edge warns of it.

We had feared that one restart would then fill the inbox with a year's households. But a group needs an edge in the scan's window of 10 s, so only the loader's last seconds can raise alerts.
Forgetting was the real danger: 8 million edges are 4 s of a fast load, and a scan needs 20 s. So the fingerprints now go to scratch files, which hold 128 million. We have not measured the false alerts of a real load.

## A leap of the time

Nothing is computed beyond the horizon, and new rules start there. So it is enough to keep the horizon from following a leap: T stops, and `tercet retention 0` takes effect before the first edge is due.
Making the agreed clock itself wait was the other way, but that would also have stopped clusters that have nothing to lose.

The hard part is that an outage leaves the horizon behind too. Waiting at every gap beyond the slack would need an operator after any outage of half a minute, if the window is short.
At first a gap was a leap if a node saw the agreed time step over it, or if it was longer than an hour. So a restart of all nodes with clocks that were ten minutes ahead still deleted edges,
and a true stop of two hours needed an operator.

Both came from guessing what can be known. A machine's monotonic clock runs on while its node is down, and nobody sets it. So each node notes in the registry how that clock relates to the agreed time, with the
kernel's id of the boot. T crosses a gap as far as one machine has seen the time pass, and the limit of an hour is gone. If every machine has restarted, nothing in the cluster can tell a stop from wrong clocks, and an operator must.

## What an erasure leaves

Free text cannot be cleaned for certain. Dropping every note of an alert would lose the analysts' work on its other members, and still miss notes elsewhere. So the usual spellings are taken out, and the command says that names stay.

Surges still name an erased number while their window reaches back before the erasure. They are defined as the exact top by closings, which departures do not undo, and clients recount them so.
Leaving the number out would change that definition, so the command says it instead.

A backup can have an erasure in its graph and not yet in its alerts. The backup could wait, but it cannot know of an erasure that is saved and not yet listed. So `erase --again` looks in the alerts for every erasure, whatever its stamp.
