# Two numbers that called the same 2,000 people hid the rings of that moment

A complete ring of twelve fresh numbers never raised an alert, and nothing said that the scan had been cut short.

**Found by** a tester, on real processes.

**Cause.** The first group used up all 3 million steps of the search, and the rest of the window was skipped. Likewise, 50 such numbers used up the room for reading contacts.

**Fix.** Once those steps are spent, each suspect that is left gets 10,000 of its own, and then four times as many in each round, for 3 million more. A group that needs more is abandoned, and not the window.
A suspect with up to 200 contacts is always read. `alert_scans_cut_short` counts the scans that left something out.

**Test.** `DetectorTest.pairsWhoCallTheSameCrowdHideNoRing`.

**Cost.** A scan that reaches the first limit takes two to six times the steps, and can read twice as many contacts. A scan still starts from only 500 suspects.
