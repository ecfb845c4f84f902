# One lost entry took a lane's last batches with it

All three copies of an entry were lost, and no bookie knew yet that it had been confirmed. The takeover ended the log before it, and dropped the intact entries that it had found after it. Unless a reader or the bookmark had seen those, nobody noticed.

**Found by** `ReplicatedLogTest`, when another change shifted its timing. The test was then given an easier workload, which hid the bug for a time.

**Cause.** `Tail` took the first entry that every restarted bookie lacked for the end, whatever their copies looked like.

**A hole can be harmless,** so a later entry alone proves no loss, and a false alarm would freeze T.

| How a bookie gets an entry without the one before | What the other bookies then show |
|---|---|
| Power is lost, and an unsynced journal is torn | They have the missing entry, or their copies end before it |
| It refuses one entry, as its disk is full or its connection drops, and takes the next | The same. The writer stops at the first refusal |

In both cases the missing entry was never confirmed, and a copy that is whole and ends before it says so.

**Fix.** A restarted bookie's word counts only while its copy shows no damage. It must have the last entry that is known to be confirmed, and nothing after the entry that it lacks. If one such bookie lacks the entry, the log ends there, as before.
If none is left, later entries are found, and the missing one was confirmed or fails its checksum at some bookie, the hole stays in the old segment, and the later entries are copied to the new ledger. A reader that needs the hole then waits, status names the loss, and `accept-loss` gives that segment up.

| Option | Why not |
|---|---|
| Take any later entry for proof of a loss | One torn journal would freeze T after a loss of power. |
| Keep the later entries, and skip the hole without a word | It hides a loss. And a batch that moves Kafka's offsets must not outlive the one before it unnoticed. |
| Report the ledger as vanished | The intact entries would be deleted when the loss is accepted. |

**The first fix raised a false alarm.** It did not ask for a trace of the entry. In seed 4,000,053 of the simulation, one site got old disks, a brief cut had left a harmless hole at the partner, and all lost power. T then waited for an operator, although nothing was lost.

**What is left.** An unconfirmed entry that vanishes without a trace from every copy still ends the log, and that end is [reported as doubtful](every-copy-of-a-lane-is-old.md). That includes damage which the bookie itself finds, since it answers alike for an entry that it lacks. A false alarm takes a torn entry at one copy, and damage at all the others. A hole of more than 47 entries is not looked across, unless a bookie knows of a confirmed entry beyond it.
`accept-loss` still gives up a whole segment, so the batches before the hole that nobody has read must be sent again. It prints their stamps.

**Cost.** A takeover whose bookies have all restarted takes one more round trip to them.

**Tests.** `ReplicatedLogTest.oneEntryThatBothBookiesHaveLostDoesNotStopATakeoverOrCutTheLogShort` has its first workload again, beside the easier one. The tests after it cover holes that are harmless and holes that are not, and `LostLaneRecordsTest.aBatchThatIsDamagedEverywhereIsMissedAndTheNextOneIsKept` follows one to its acceptance.
