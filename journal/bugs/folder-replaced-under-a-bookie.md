# A bookie went on confirming entries into a folder that had been deleted

**Found by** a code review, and then shown with a real bookie. Its journal's folder was deleted and made again while it ran, and it confirmed the next entry, which no later start could have found.

**Cause.** Open files go on taking writes after they are deleted. BookKeeper checks only that some folders of the right names exist.

**Fix.** Four times a second, the bookie checks that its journal and indexes are still in the very folders that it opened. If not, the node stops. Its restart then makes every log check the copies that it held.

**What is left.** A single file that is deleted in place is found only by a scrub, like other damage. The ledger's other copies have those entries.

**Test.** `LedgersTest.aNodeStopsWhenItsJournalIsReplacedWhileItRuns`.
