# Dates fade behind a T that stands still for over 12 hours

**This bug is open.**

**Found by** a tester, on real processes. A listing at a T that had stood for 88 days gave coarser dates than that T allows. The counts were right.

**Cause.** The graph goes on while T stands still, and its files and changes [fade](../entries.md#dates-fade) by their own epochs, with only 12 hours to spare.

**A fix to try.** Let nothing fade further than the oldest T that can be asked for. A node cannot simply use the T that it knows, because a salvage relies on a file's bytes following from its epoch and its entries.
So the moment up to which dates may fade would have to be agreed, as the rules are, and be kept in each file's trailer. That was not built.

**Test.** `MovedExportTest.datesKeepTheirMinutesWhileTStandsStillForDays`.
