# Alerts cannot change while only one site has a node that is staying

Most sites replaced their machines in one change, and the new ones were not up yet. Edits of alerts and lists were refused with `no_second_site`, erasures ended `in_doubt`, and new alerts waited. Nothing was lost.

**Found by** reading, while [the same rule](leaving-node-takes-no-lane.md) was mended for lanes, and then shown on the simulated runtime. A tester found it too, on real processes.

**Cause.** `PageFiles.keepers` left out every node that is leaving. The alerts are handed over once for each order, so a page that was later saved on leaving nodes would have gone with them.

**Fix.** A change uses leaving nodes if those that stay are not enough. The handover now waits until two sites have nodes that stay, and puts a notice in the registry just before it writes the manifest again.
A change reads that notice after the manifest. So it either finds the notice and leaves those nodes out, or competes with the handover for the same version of the manifest, and the loser starts again.
Leaving nodes are used only once format 10 is finalized, since an earlier build gives no notice.

A field in the manifest would have done as well, but a handover that had ended before the format was finalized would have lacked it.

**Cost.** One more write to the registry for each removal. After the handover, a change needs two sites with nodes that stay, as it does once the old ones have gone.

**Test.** `AlertHandoverTest.aListCanBeChangedBeforeTheSuccessorsOfTwoSitesAreUp`, which also reads the list once every node that first had it is gone.
