# Keeping alerts

Alerts and analysts' notes cannot be recomputed: the graph forgets stamps after 15 minutes. They must be at two sites before a reply, be
raised once across failovers, last 90 days, and let an erased number go. They change about once a second at most.

## The options

None but the last was built, so these are reasons and not measurements.

| Option | Why not |
|---|---|
| Documents in ZooKeeper | 128,000 alerts of about 2 kB are too much for its memory, and nothing can clean a number out of its transaction logs. |
| A `ReplicatedLog`, like a lane | It needs a leader that holds the state, a replay of everything at each failover, and compaction. Erased bytes would stay in the bookies' shared entry logs until those are compacted. |
| **Immutable pages, listed by a manifest in the registry** | A change costs three round trips between sites, and copies a page of 32 alerts to each. |

A change reads the manifest, writes new pages at two sites, and replaces the manifest by compare-and-set. There is no leader and no
recovery. A file's name holds its hash, so an old, empty or damaged disk can only lack a page, and then it fetches one. Erasure is an ordinary change,
after which the old files are deleted.

## Once

The scanning node holds no lock. Whether a ring is new is decided inside the change, against the version that the change replaces, so two
nodes that scan the same window raise one alert. The scans' position is saved after the alerts, so a successor repeats at most one window.
`engine.AlertsTest` cuts the power of that node, pauses it, or cuts its site off, at ten different points of a scan. It also edits at all nodes at once while a site
loses its power, its files or its links. Both tests passed on seeds 1 to 20, and two of those are kept.

A scan that began before an erasure could bring the number back. So an erasure stays on a list until the scans have passed its stamp, and the
manifest then keeps only that stamp, before which no scan may raise anything.

## Knowing a backfill

[An edge now has such a flag](dated-alerts.md#a-backfill), and what follows has been deleted.

A flag on each edge would have to pass through lanes, shards and their files. But an edge already has a stamp, and so has a batch. The node that
takes a backfill records the stamp in the registry before it acknowledges, and scans stay 3 s behind T to leave time for that. At first
all live edges with those stamps passed for old. Now [that node is asked which edges were its own](success-that-was-not.md#a-backfill). If the node dies between saving and recording, the retry may come too late, and the batch can raise alerts.

## Not covered

Only the simulation's seeds from 13,000,000 run the scans, and none of them has a cramped tuning. The largest store that was tried had [140,000 alerts](bugs/full-store-drops-alerts.md).
