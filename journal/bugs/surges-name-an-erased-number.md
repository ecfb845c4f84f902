# Surges named an erased number for up to 15 minutes

21 s after its erasure a number had no contacts, and `/v1/surges` still listed it with the 36 triangles that it had closed.

**Found by** a review of the documents, and then shown on real processes.

**Cause.** Surges are the exact top by triangles closed in the window, and no departure undoes a closing. The tallies were never told of an erasure.

**Fix.** The credits of an erasure's last step name the number, and the tally logs that beside the epoch's changes. A window counts for that number only what it has closed from then on (`Restarts`).
So it is gone from surges at every T from `done` on, on every replica alike, and later records count as usual. Others keep what they closed with it. The three recounts follow the same rule.

**It was undone once.** Surges were promised to be the exact top by triangles closed, and no answer can be both that and silent about an erased number that closed the most. So the promise itself had to change, and the fix came back when it had. These were the other ways out:

| The reply | What it breaks |
|---|---|
| Keeps the row, with a blank or a stand-in for the number | The row names a subscriber who did not close 36 (promise 18) |
| Starts the window at the erasure | `since` is not T minus the window, within 1 s or 2% (promise 18) |
| Answers at a T before the erasure | It still names the number, and T goes back or grows stale |
| Refuses such windows | Surges are not served for up to 15 minutes after an erasure (promise 35) |

A number that comes back can be in a ring, whose `closed` then counted its triangles twice: 77 for 8 members, who have 56. So a rank carries the epoch of the restart, and the ring leaves out the earlier closings. An alert needs no change, since it counts the triangles of the edges that are there.

The list of erasures was not used, because it can trail T, and two answers at one T would then differ.

**Test.** `AlertsTest.surgesDoNotNameAnErasedNumber` and the test after it in `engine`, `StoreTest.aSurgeStartsAgainAtEachErasure` in `tally`, and the simulation's seeds with erasures.

**Cost.** Erasures in lanes, credits and a tally's blocks each have a new form, which is used only for an erasure. The old forms are still read.
An erasure that format 5 or 8 saved tells the tallies nothing, so that its epoch gives the same credits when it is computed again. A recount from outside must learn the rule.
On real processes that were upgraded from each of those formats, a later erasure left surges at its stamp, also after a restart, and an earlier one did not.
