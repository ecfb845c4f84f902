# A repair made a reader believe that receipts were lost

**Found by** one of 256 combined seeds of the simulation: ledger entries were damaged at every site, and then all power failed. Afterwards
a resent batch got a second stamp, and its lane could no longer say what became of others. No edge was lost and no count was wrong.

**Cause.** The lane's new leader was reading its receipts, and waited for a bookie that had not started yet. Meanwhile its own scrub found
the damage, copied the segment to a new ledger and deleted the old one. When the reader tried the old ledger again, both bookies
said that they lacked the entry. That is how a loss of both copies looks, so the leader gave those receipts up, although two good copies existed.

**Fix.** When a read fails, `LogReader` first checks that the log still lists that ledger. If not, it finds the segment again.
Delaying the deletion would only have made the race rarer. `ReplicatedLogTest.aReaderFollowsASegmentThatIsRepairedWhileItWaits` fails without the fix.
