# After a restore, a lost erasure was passed over in silence

An erasure was [lost with its lane's records](lost-erasure-stays-listed.md), and a backup was taken before anybody had made it again. After a restore, `erase --again --since WATERMARK` said that there was nobody to erase, and succeeded. The number kept its edges, and the new cluster's empty list no longer warned of it.

**Found by** a tester, by reading. It was shown against a stand-in for a node, and not on real processes.

**Cause.** The exported list did not say which erasures were lost, and the command took every erasure from before the backup to be in it.

**Fix.** The file marks the lost erasures. If a number's last erasure is one of them and it has edges, the command does the rest of its work, names the number, and fails.
It does not erase the number unasked, because [some of those edges may be later ones](erase-again-took-later-records.md) that exist nowhere else.
A list that was exported before the loss was accepted has no mark. So the command also names every other number that keeps edges in spite of an earlier erasure.

**Test.** `ForgettingCommandsTest.aLostErasureFromBeforeTheBackupIsNotPassedOverUntilItHasBeenMadeAgain` and `aNumberThatKeepsItsEdgesAlthoughItWasErasedIsNamed`.

**Cost.** The file has one more field, which earlier releases ignore. The command prints a line for each erased number that has been given out again.
