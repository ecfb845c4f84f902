# One bad bit cost a whole tally, with all its history

**Found by** reading, after the same fault was reproduced for first-seen logs. Any failed checksum made a replica delete its folder, whatever the state of the
other replica, and nothing looked for damage before a question met it. The folder also held the global history.

**Fix.** A tally's files are scrubbed, and repaired while it serves: see [tally.md](../tally.md). The history has a folder of its own, which is never deleted
while its generation lives. `TallyRepairTest` damages every copy of the history at once, and both replicas' logs in different places.

**A livelock in the fix**, found by that test. When both replicas had lost the same entry, one gave up and asked the other for a full copy. The copy failed on the
damaged entry, while the sender waited for the receiver to become ready and supply that entry. Neither ever reported itself stuck, so no recount began.
A replica that needs a full copy now says that it has nothing to give.
