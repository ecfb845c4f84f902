# Dates faded behind a T that stood still for over 12 hours

**Found by** a tester, on real processes. A listing at a T that had stood for 88 days gave coarser dates than that T allows. The counts were right.

**Cause.** The graph goes on while T stands still, and its files and changes [fade](../entries.md#dates-fade) by their own epochs, with only 12 hours to spare.

**Fix.** Nothing fades further than the oldest T that can be asked for. Files fade once a day, and whoever publishes a horizon beyond that hour decides whether they may. If not, the schedule gets a *delay* (`Fading`).
No epoch beyond the horizon is computed, so all replicas log the same dates. Fading catches up at the first such hour after T has.

| Option that was not taken | Why |
|---|---|
| Let each node fade by the T that it knows | A salvage relies on a file's bytes following from its epoch and its entries |
| Stop the horizon 12 hours beyond T | The other sites would stop counting, so a late retirement would take hours to make T fresh |
| Refuse listings at such a T | Every subscriber is to be answered at a frozen T |

**Cost.** It takes format 10. The dates of a long outage keep their minutes, which takes more disk, until a day after it. A schedule without a delay has the same bytes as before.

**Test.** `MovedExportTest.datesKeepTheirMinutesWhileTStandsStillForDays` and `FadingTest`.
