# A watched number with 2,000 contacts passed its threshold unseen

**Found by** a tester, on real processes. Twelve pairs of its highest-numbered contacts called each other, and no alert came. The scan did not count as cut short.

**Cause.** A watched number's contacts shared the room of the search for rings, and were read in ascending order until that was full. A triangle with two unread corners was missed. By reading, a threshold was also skipped whenever the number was in any ring of the same scan.

**Fix.** `Thresholds` reads the rest in further rounds, a piece at a time, and keeps only the links among those contacts. What does not fit into four rounds counts the scan as cut short. Only the triangles inside a ring of the scan are left out of a threshold.

Listing the number's triangles, as an analyst can, was the first plan. It was dropped on paper, since each page waits for other sites, and one number with 50,000 triangles would make every scan late.

**Test.** `DetectorTest.watchedNumbersPassTheirThresholdsAmongTheLastOfManyContacts` and `aWatchedNumberPassesItsThresholdBesideARingOfItsOwn`.

**Cost.** A scan in which busy watched numbers close triangles reads up to 16,384 more rows.
