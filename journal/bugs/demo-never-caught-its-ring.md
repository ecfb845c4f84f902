# The demo could raise an alert for every planted ring, and never say that it had caught one

In one run, 17 alerts in a row had eight or nine members, and none was announced as planted. `DemoTest` failed.

**Found by** a run of the end-to-end tests.

**Cause.** The demo asked for exactly the planted members. A scan that comes while a ring forms raises the alert with the members so far, and the feed shows an alert only once. Rings and scans both come at fixed times, so an unlucky start lasts for the whole run. We inferred this from the run's output.

**Fix.** An alert is announced as planted if all its members belong to one planted ring.

**Test.** `DemoTrafficTest`. `DemoTest` is unchanged.
