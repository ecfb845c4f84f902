# An erasure that was finished late took notes that came after it

A node died during an erasure, and the operator sent it again elsewhere. Later an analyst put the number on the watch-list, and named it in a note. When the first node was back, the entry was gone and the note had lost the number.

**Found by** a tester, on real processes.

**Cause.** An interrupted erasure is applied to the alerts once the scans have passed it, which can be after a whole outage. It then compared the stamps of edges, but not those of notes and entries. It also repeated every finished erasure between two interrupted ones.

**Fix.** The list says which erasures were finished. Those are not repeated, and neither is one whose number has since been erased to the end. Any other spares what was written more than 2 s after it, which allows for the clocks.

**Test.** `ErasureListTest.anOrderThatHasBeenFinishedOrSentAgainIsNotAppliedLate` and `LateErasuresTest`.

**Cost.** One more field in each entry of the list.
