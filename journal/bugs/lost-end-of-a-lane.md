# A lane that had lost both copies of its end went on as if nothing had happened

**Found by** reading the failover with two faults in mind. Both nodes that hold a lane's open ledger start on empty folders, as when their disks fail to mount.

**Cause.** Two restarted bookies that both lack an entry end the log there, which is right if at most one of them has lost data. Here the new leader took the ledger for
unused, deleted it, and sealed its epochs as empty. Status said FRESH and `redundant`. Putting a disk back did not help, since its ledger was now garbage: the test's
count had 21,778 edges of 22,752. A replica that was behind could also have read empty epochs where the others had read edges.

**Fix.** A lane never resumes before an epoch that has been read from it. T and the slices' reports say how far that is. The takeover stops before it deletes anything,
and status names both nodes. Either disk ends the wait. If both are gone, retiring one of the two sites accepts the loss.

**What it costs.** Losing both disks now freezes T until an operator acts, even if the lane was idle, because nobody can know that it was.

**What was left.** The loss [went unnoticed](vanished-ledger.md) if nothing had been read from the lost entries yet. After the retirement, the sites could
[differ about the edges](accepted-loss-halted-nodes.md) of the lost epochs. Both have been fixed since, and a command of its own now accepts the loss.

**A wrong guess.** I expected the two rebuilt replicas to miss the edges of the whole ledger. They got them from the other first-seen logs. Only what no slice had read was lost.

**A smaller relative.** With one disk empty, and the other's last entry that was known to be confirmed damaged, the takeover waited for that entry for ever, and named nobody.
It now goes on from the next entry, as it always did past older damage. Only a reader that still needs the lost entry waits.

A later bug of the same kind is that [a lost entry took the ones after it along](hole-ended-a-lane.md).

**Held by** `LostLaneEndTest` and `ReplicatedLogTest.oneEntryThatBothBookiesHaveLostDoesNotStopATakeoverOrCutTheLogShort`. The old code fails each of these cases.
