# The first stage of a ring was forgotten at a failover

Four numbers linked up in a burst that was noticed, but was too little for an alert. When the graph could no longer date those edges, a fifth number joined them. That raised an alert, unless the scanning node had died in between.

**Found by** a code review, and then shown on the simulated runtime.

**Cause.** Such bursts were only in the scanning node's memory. Its successor recalled the edges of alerts, and took all others for old friendships.

**Fix.** A scan stores them in the same change as its alerts, in pages of their own, and the next node recalls them. An erasure leaves those pages in the change that takes it off the pending list, so `tercet erasures` covers them.
A page that no node within reach has is dropped, and the scans go on. Backups do not hold them. Of one scan's bursts only the 2,000 most surprising edges are stored, which bounds the traffic.

**Test.** `AlertsTest.theFirstStageOfARingIsRememberedAcrossAFailover`, `aForgottenNumberLeavesTheFirstStages` and `theScansGoOnWithoutFirstStagesThatAreLost`, in `engine`.

**Cost.** A new kind of page, and so format 3 of the alerts' manifest. Up to 50 kB go to every site with each scan, and up to 5 MB stay on disk. A scan that passes an erasure reads all of them.
