# Routine that watches itself

A trial as a buyer found that nothing warned of a token's expiry or of a Kafka source that had stalled, and that `replan` could not say what it would do. Nothing here was measured, since none of it is on the data's path.

| Need | Chosen | Rejected |
|---|---|---|
| A token is about to expire | Each node reports the first expiry, by role, among the tokens that it has accepted in the last hour. | The cluster's list of tokens. A token that has been replaced stays on it, and would raise the alert until it was revoked. Names are no labels, since `/metrics` needs no token. |
| A Kafka source has stalled | The source serves metrics itself, on a port that it is told. | The nodes' `TercetFeedSilent` alone. It misses a stalled source at a site that has other producers, and cannot tell a refusing cluster from an empty topic. |
| Backups on a schedule | `backup --every`, with periods that count from 1970. The place says whether a period has its backup, so machines agree without talking, and a restart needs no state. | A scheduler in the nodes, which would then hold the store's credentials. Cron alone, which reports no age. |
| Pruning | `--keep` takes a span, and keeps the last backup before it too. It also forces a full backup once in a span. | A number of backups. It says nothing about how long an erased number stays, and a burst of backups would push out the older ones. |
| A dry run of `replan` | A node runs the very same edit of the record, and does not write the result. It has a route of its own. | Planning in the command, which lacks the measured traffic and the disks' room, and so would differ from the real change. |
