# A lane that moved during an overload was taken for idle

**Found by** `OverloadTest.aNodeMayDieInTheMiddleOfAnOverload`, with [its new flood](flood-that-was-absorbed.md). In three runs on 32 cores the stalest answer was
10.4, 12.3 and **17.3 s** old after the node's death, at load averages of up to 39, 103 and 203. The last of these failed.

**Cause.** It was tempting to blame the busy machine. But the histories of the two other runs showed the same shape: in the second after the
takeover, the cluster admitted 2.0 and 2.5 million records, where it had been counting under half a million a second. A lane's new leader has measured
no speed, so it took the [initial allowance](../admission.md) that is meant for an idle lane, of up to 2 million records. Its node was refusing
batches for its other lane all the while.

[An earlier fix](overload-and-a-death.md) had closed the same hole in the failover allowance. This one stayed hidden because the old flood's
repeats cost next to nothing to count, and because a simulated node has one thread, which makes the allowance only 50,000.

**Fix.** A node that is refusing batches grants no initial allowance. In virtual time, with 16 threads, T's greatest age fell from 22.5 s to 4.8 s.
In three more runs of the real test the burst was gone, and the stalest answers were 7.7, 9.2 and 7.8 s old, at load averages of up to 72, 79 and 106. None was as busy as the run that failed.

**A second fix.** A node that had just started, or that had refused nothing in the last 5 s, did not know of the overload and still granted it. There is [no such allowance any more](../seen-counted.md), and a new leader has only the room that the last one had left.

**Kept as** `AdmissionTest.aLaneThatMovesDuringAnOverloadIsNotTakenForIdle`.
