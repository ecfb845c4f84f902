# One small batch ran two nodes out of heap after a hub was erased

A hub with 4 million contacts was erased, and later its number closed three triangles. Within 40 s, two of three nodes with heaps of 512 MB died.

**Found by** a code review, and then on real processes.

**Cause.** The scan for rings asks for a suspect's contacts, with the dates of those that are new. A part answered with every arrival and departure in that stretch of the row,
and the stretch of a nearly empty row is all of it. The call was then hedged to the next replica, which died too.

**Fix.** A read holds no more than it returns. `ContactSearch` first finds the contacts, and then asks for the dates of only those. It cannot be one read, because a hub's dates lie in other parts than its entries.
`Excerpt` likewise copies only a stretch of a row's differences, where it used to copy them all.

**Test.** `GraphReadsTest.onlyTheContactsThatAreListedAreDated`.

**Cost.** Dated contacts take a second round of reads within a site. The message that asks for rows has changed.
