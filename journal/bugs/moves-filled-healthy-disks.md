# Moves filled the disks of healthy nodes

Of 120 machines with 24 GB of disk and about 17 GB of files, twenty started minutes after the rest, and were given up. Six healthy nodes each took two more replicas of 4.5 GB, and their disks filled to the last byte. They then stood aside, and held T. The copies went on after the absent nodes had come.

**Found by** a run on separate machines. The causes are from reading the code, and the tests show them on the simulated runtime.

**Causes.** A copy began if 1 GB would stay free, however much the node held, although logs, layers and rewrites come and go in proportion to that. Nothing looked at the disk again. And a copy that was no longer wanted was dropped like an old replica, only once all that stay had caught up.

**Fix.** A move leaves 1 GB and a fifth of what the node will hold. The fifth is a judgement, and was not measured. A copy is called off at once if it is no longer in the part's goal, or if what is left of it no longer fits. Its folder is then deleted, and in the second case status says that the move waits for room.
Neither happens unless the other replicas are good copies at two sites.

**Cost.** Disks that are over five sixths full take no replica of a dead node, and an order that would fill them so is refused.

**Test.** In `MoveTest`: `theCopiesForADeadNodeStopAsSoonAsItReturns`, `aCopyThatWouldFillItsDiskIsCalledOffUntilThereIsRoom` and `aMoveLeavesAFifthOfWhatANodeHoldsFree`.
