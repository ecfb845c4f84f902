# An alert kept first calls that had turned out to be wrong

**Symptom.** All 15 pairs of six numbers were sent with today's date, and raised an alert. Three of the pairs then came again, dated four days earlier. The numbers' pages showed that day, but the alert, its report and its CSV went on saying that all 15 links began within a minute.
`tercet alerts 5` also gave the time of loading as the time at which the ring had formed.

**Found by** a tester, in the console.

**Cause.** An alert copied each link's date once, and only ever added links.

**Fix.** The scans learn [which dates were lowered](../lowered-dates.md#open-alerts), and rewrite the dates and the reason of each alert without a verdict. The command gives the times of the calls and of their arrival apart.

**Tests.** In `AlertsTest`, from `anOpenAlertFollowsLoweredDates` to `aVerdictKeepsTheDatesThatItRestedOnThoughItsAlertFollowsOnceItIsReopened`.
