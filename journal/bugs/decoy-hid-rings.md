# Two numbers that called the same 2,000 people hid the rings of that moment

A complete ring of twelve fresh numbers never raised an alert, and nothing said that the scan had been cut short.

**Found by** a tester, on real processes.

**Cause.** The first group used up all 3 million steps of the search, and the rest of the window was skipped. Likewise, 50 such numbers used up the room for reading contacts.
There was a second cause, which showed only when the first was fixed and the case was run again. In a small network those calls were most of all edges, so everything in their second looked like a bulk load.

**Fix.** Once those steps are spent, each suspect that is left gets 10,000 of its own, and then four times as many in each round, for 3 million more. A group that needs more is abandoned, and not the window.
A suspect with up to 200 contacts is always read. `alert_scans_cut_short` counts the scans that left something out.
The edges of a suspect who gained over 200 in the window no longer count towards the pace against which other groups are judged.

**Test.** `pairsWhoCallTheSameCrowdHideNoRing` and `aPairWhoseCallsAreMostOfASmallNetworkHidesNoRingOfTheSameSecond` in `DetectorTest`.

**Cost.** A scan that reaches the first limit takes two to six times the steps, and can read twice as many contacts. A scan still starts from only 500 suspects. A ring that forms in the same second as most of the whole network, through many numbers or through hubs, still looks like part of a bulk load.
