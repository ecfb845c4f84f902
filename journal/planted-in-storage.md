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

## Twelve more, after hubs, credits and stamps were reworked

The method was the same, and so is the meaning of a survivor. Two of the twelve repeat the last two rows above, and both were caught.

| Planted bug | Caught by | Was that test new? |
|---|---|---|
| A piece of a hub's slice keeps its departing edges | `PassTest` | |
| A leader forgets a round, and still claims to have it | `ExchangeTest` | |
| Spilled credits are not synced | `CreditLogTest` | |
| A duty leaves a site part by part | `SlowMoveTest` | |
| A restart lets T pass a leap of the time | `LeapTest` | |
| A drop takes no note of subscribers that become hubs | `HubTransferTest` | yes |
| A copy of scratch cells does not verify them | `CellsTest` | yes |
| A lane that turns coarse stamps into an epoch that it has sealed | `CoarsenessTest` | yes |
| A record counts as lost while its last copy is on a node that is only down | `ReplicatedLogTest` | yes |
| A subscriber who was in no triangle never leaves the tally | The tally's `ForgettingTest` | yes |
