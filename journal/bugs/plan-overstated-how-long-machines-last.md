# `tercet plan` overstated how long the machines last

For 100 billion edges it said that 32 machines would be full 154 days later. Yet it asked for 40 after 3.5 days of that growth. A week of history, or retention, changed no size, and `"parts": 6` passed for a site of 37 machines.

**Found by** a trial as a new user.

**Cause.** The number of machines went by the scarcest of four things, but their life went by the disks alone. Here memory was scarcest, and is planned with no room to spare. Two tests asserted the false room, since they read the same field.

**Fix.** `SiteNeeds` bisects on the number of edges with the same rule that chose the machines, and the command names the site and what it runs out of. History and retention have [unit costs](../sizing.md) now.
With retention, the command also gives the size at which the graph settles. It warns of too few parts.

We did not give memory room to grow as well. That would double the machines, on unit costs that have not been checked against a large run.

**Tests.** `DeploymentTest.theMachinesLastUntilTheirFirstLimitAndNotUntilTheirDisksAreFull`, and `PlanAndLoadCommandsTest.planCountsHistoryAndRetentionAndSaysWhenThePartsAreTooFew`.
