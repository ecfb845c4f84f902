# After one short overload, an idle cluster went on refusing a producer of large batches

**Found by** two testers, on real processes. A batch of 200,000 records that was retried every second got `429 falling_behind` for two minutes, while T was about 1 s old. Another producer was sending small batches to the same lane.

**Cause.** A node that has lately refused a batch makes large batches wait for their lane's turn. Only a lane with nothing at all above T got a turn, which the small batches prevented.
Each such refusal also counted as a sign of overload, so the retries kept the node refusing.

**Fix.** A node stops refusing at once when T has been caught up for 5 s, whatever it has refused meanwhile. And a lane that holds only a trickle, of up to 10,000 records, may have a turn.

**Test.** `StarvedBatchTest` and `LockedOutTest`.
