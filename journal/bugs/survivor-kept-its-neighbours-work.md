# A node that had done its neighbour's work did not catch up after that neighbour's return

`BusyFollowerTest` failed after other changes had shifted its timing. Its cluster was not `redundant` within five minutes of a node's return, although no answer was wrong.

**Found by** that test. A trace of each replica's state and lag showed four causes, so it had passed with little to spare.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The survivor was found [slow](../slow-machines.md), because it led twice as many parts. So the neighbour took *all* of them, and was found slow in its turn. Another node was compared with a leader that had done nothing in that spell. There were six wakings where one was needed | A node is not judged while it has work to give back, nor against a leader at the other site that did under half as much. It hands nothing to a neighbour that is busy, behind, or yet to take its own share |
| The survivor's replica stayed hot while its twin woke, although it was 45 s behind and of no use | One that is far behind stops as soon as its twin is waking |
| A follower noticed a new role only after a whole chunk of the log. That took 40 s of rewrites, which its node's other replica needed | It also looks after each epoch, once a chunk has taken 3 s |
| A small node kept half of its memory for caches even while it only followed. So it gained only about a fifth of a second in each | Such a node now lends that room to its deltas, and rewrites less |

We tried five seeds. With a part of the first fix, two became `redundant` in time. With the second and third too, all did, after 142 to 206 s. **We took that for a cure, wrongly:** after the next merge, three failed again.
The fourth fix gave the margin. With everything, they took 102 to 106 s of the 300 allowed.

A node that waits for rewrites can still be found slow beside one that does not. That costs a waking, and not an answer.

**Test.** `BusyFollowerTest.aNodeThatReturnsCatchesUpUnderLoad`, unchanged.
