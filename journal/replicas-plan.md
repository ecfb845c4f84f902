# The plan for layers and storing replicas

**This was the plan, and what was built differs from it in places.** The present design is in [layers](layers.md), [storing replicas](storing-replicas.md) and [a backup by parts](backup-by-parts.md). This page says what must stay true, and how it divides into five steps.

## Invariants

Each is to be checked in every seed of the simulation, and each check must first catch its planted bug. Cramped seeds pack after a few changes and allow a debt of a few hundred, so that every path runs often.

| | Invariant | Check | Planted bug |
|--:|---|---|---|
| 1 | Packing changes nothing that a replica sends, logs or writes to a shard file | Replicas pack at different, random epochs. The recount and the comparisons stay as they are | Join two edits in the wrong order |
| 2 | A saved layer equals the log from its file's epoch to its own | At the end, replay each one's log, and compare all edits, with dates faded | Save while changes are staged |
| 3 | No layer is ever needed | A new fault deletes, damages or swaps layers, or puts old ones back, on all replicas at once | Trim the log to a layer's epoch |
| 4 | No layer is used beyond the durable log | Power cuts on a slow disk, as for files | Name the layer before the log is synced |
| 5 | A replica counts as a copy only if it could wake with nobody's help | At the end, destroy all hot replicas, and recount from the others | Trim before a taken file is read back |
| 6 | Only a `READY` replica leads or answers | An assertion where a pass or a read begins | Send a listing to a storing replica |
| 7 | A waking reads and replays no more than its debt allowed, unless status said so | Count bytes and changes, and charge virtual time for both | Never renew a layer |
| 8 | One death leaves T at most 8 s old, and two faults 15 s | `LoneShadowTest`, and every pair of deaths, at the greatest debt | Wake only for the twin's absence |
| 9 | Replicas that differ are found, whatever their states | Alter one record in a storing replica's log, under a right CRC. Make one leader compute wrongly while the shadow copies | Skip the sample |
| 10 | When the cluster says "gone", no file names the number | `PurgeTest`, which must learn to decode layers, since their cells lie at any bit and a search might miss them | Keep a replaced file's layer |
| 11 | Memory stays within the budget while replicas wake | `MemoryTest`, with a death at the fullest moment | Load layers before the caches give way |
| 12 | A calm cluster settles on one hot replica of each part at each site | Count states and wakings in the quiet end of a seed | Let a replica's own readiness make it unwanted |
| 13 | A backup equals the recount at its watermark | Kill workers and nodes, erase, move hubs, and let it last longer than `erasure_s` | Skip one epoch between a base and its differences |

The simulation has no processor time, so invariants 7 and 8 also need a run on real machines. The proof that each triangle counts once is untouched, because it rests only on the lanes and the logs.

## Steps

The steps change different files, except for `StoreTuning`, `Counter` and the simulation's lists of faults.

| | Step | Files | Done when |
|--:|---|---|---|
| 1 | Pack in hot replicas, and spread the rewrites | All of `core/graph`. In `shard-store`: `LoadedShard`, `LoadedShards`, `Rewriter`, `RewriteRule`, `Replayer`, `MemoryShares` | Invariants 1 and 11 hold, and `settled` is timed |
| 2 | Save and load layers, bound the debt, and remember scrubs | `ShardFolder`, `StoredFile`, `Loader`, `Stores`, and new `LayerFolder`, `Debt` and `ScrubRecord`. `platform.Scrubber` | 2, 3, 4, 7 and 10 hold, and a rolling restart is timed |
| 3 | Store without applying, both ways | `PartStore`, `Replica`, `LogFollower`, `Comparer`, `Mender`, `FileCopy`, `Calls`, `Inventory`, `OtherReplicas`, and new `RunningSums`, `Taking` and `Alone` | 5 and the first half of 9 hold, `BusyFollowerTest` passes, and the trade-off is timed |
| 4 | Who wakes, and when a shadow copies | All of `closing`. `GraphReport`, `PackedReport`, and what reads them: `Frontier`, `Copies`, `Agreement`, `Nearest`, `Sources`, `LossAcceptance`, `CopyThrottle`. The planner's sizing | 6, 8, 12 and the rest of 9 hold, and a cold shadow is timed |
| 5 | Back up by parts | `tools/backup`, `graph-reads`, the exports in `query` and `http`, `BackupCommand`, and a new `ShardStream` in `shard-store` | 13 holds, and older backups are restored |

These are all the calls between the steps. They come first, in the simplest form that is right, so that no step waits for another.

| Step | Call | Its simplest form |
|--:|---|---|
| 1 | `LoadedShards.load(file, saved layer or none)`, and `withLayer(shard, work)`, which packs and then lends the layer | The patch has `Shard`'s side of both |
| 2 | `LayerFolder.save`, `load`, `place` for a copied draft, and `deleteFor(file)`. `Debt.due()`, which names a part to renew or a shard to rewrite | Nothing is saved, and nothing is due |
| 3 | `PartStore.wake()`, `store()` and `isAwake()`. `PartStore.openShard(number)` for step 5 | `store()` drops the shards and appends, and `wake()` is today's loading |
| 4 | The states `STORING` and `WAKING`, and the debt, in `GraphReport` | Every replica is wanted |

Step 4 turns storing on last, once step 2's bound is in. Until then main behaves as it does today. No step changes a shard file or a log, so there is nothing to convert, and a folder of format 5 or 8 simply has no layers yet.

## What is deleted

- `replayEntries`, since the debt bounds a replay. `largeRewriteDivisor` goes from 50 to 16.
- Each shard's random threshold, in favour of [its turn](layers.md#spreading-the-rewrites).
- The separate loading of a replica at its start, which becomes a waking.
- Applying and rewriting in two of the four replicas, if taking wins.
- The scrub of everything after a restart, and the known issue of a returning node that never catches up.
- The sort of the whole graph in one process, which [a backup by parts](backup-by-parts.md) does without.

Two more may go, if measurements allow. Spills exist because a long rewind outgrows the memory, and a packed rewind is less than half the size. The deltas' moving share (`extraShare`, with four tuning values) exists because rewrites for lack of memory were the limit.
