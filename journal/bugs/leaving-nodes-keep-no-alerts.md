# Alerts cannot change while only one site has a node that is staying

**This bug is open.** Most sites replace their machines in one change, and the new ones are not up yet. Edits of alerts and lists are refused with `no_second_site`, erasures end `in_doubt`, and new alerts wait. Status mentions none of this. Nothing is lost. Start the new machines, or call the change off.

**Found by** reading, while [the same rule](leaving-node-takes-no-lane.md) was mended for lanes, and then shown on the simulated runtime. A tester found it too, on real processes.

**Cause.** `PageFiles.keepers` leaves out every node that is leaving.

**Why the lanes' fix does not carry over.** A lane says in every report whether it still depends on a leaving node. The alerts are handed over once for each order, so a page that was later saved on leaving nodes would go with them.
The manifest would have to say that such a page exists, and the departure wait for that.

**Test.** `AlertHandoverTest.aListCanBeChangedBeforeTheSuccessorsOfTwoSitesAreUp` is expected to fail.
