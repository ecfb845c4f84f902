# Eighteen bugs planted in the storage

We made one small change at a time that could lose data, and ran only the cheapest tests that should notice it. So "survived" does not say that the simulation would have missed it.
Each survivor now has a test that takes seconds and was seen to fail on it.

| Planted bug | Caught by | Was that test new? |
|---|---|---|
| A rewrite does not sync the log first | `CombinedFaultsTest` | |
| `durable` counts what is not synced | `CombinedFaultsTest` | |
| A log starts a new file without syncing the last | `EpochLogTest` | |
| The change log is trimmed past `archived` | `RewriteTest` | |
| It is trimmed past the shard files | `RewriteTest` | |
| A rewind ends one epoch off | `RewriteTest` | |
| A copy takes pages without their checksums | `DamageTest` | |
| A moved part's folder is deleted at once | `MoveTest` | |
| A new replica counts as complete at once | `SlowDiskTest` | |
| A copied file does not sync the log first | `LastCopyTest` | yes |
| A draft is not read back | `LastCopyTest` | yes |
| A damaged file goes before another site has a verified one | `LastCopyTest` | yes |
| A log is cut at a gap that the lanes no longer have | `LastCopyTest` | yes |
| `archived` counts a graph at one site | `FrontierTest` | yes |
| `archived` counts a tally at one site | `FrontierTest` | yes |
| A tally's snapshot does not sync its log first | `StoreTest` | yes |
| A tally's log is trimmed past its snapshot | `StoreTest` | yes |
| A move drops a replica although the rest are at one site | `MoverTest` | yes |
| A site is retired although it has a part's last tally | `RepairTest` | yes |
| A removed node stops while a lane has a copy on it | `DeparturesTest` | yes |

Our first test for the copied file could not fail. The log always happened to be synced before the copy ended, so the test now starts the copy right after a rewrite at its source.
