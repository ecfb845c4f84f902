# Surges name an erased number for up to 15 minutes

21 s after its erasure a number had no contacts, and `/v1/surges` still listed it with the 36 triangles that it had closed. [forgetting.md](../../docs/forgetting.md#erasure) and the command both say so.

**Found by** a review of the documents, and then shown on real processes.

**Cause.** Surges are the exact top by triangles closed in the window, and no departure undoes a closing.

**Still open.** A fix was built, and it worked on real processes and in the simulation. The credits of an erasure's last step named the number, and each window then counted only what it had closed since.
It was undone, because surges are promised to be the exact top by triangles closed, which departures do not offset. No answer can be both that and silent about the number. It ends by itself once the window has passed the erasure.

**Why no fix can keep the promises.** Let a number close 36 triangles and everybody else fewer, and let it be erased. Ask for the top one of a window that holds those closings. Departures do not offset them, so the only exact answer is that number, with 36. Every other reply breaks something:

| The reply | What it breaks |
|---|---|
| Leaves the number out, or counts only its later closings | The list is not the top (promise 18) |
| Keeps the row, with a blank or a stand-in for the number | The row names a subscriber who did not close 36 (promise 18) |
| Starts the window at the erasure | `since` is not T minus the window, within 1 s or 2% (promise 18) |
| Answers at a T before the erasure | It still names the number, and T goes back or grows stale |
| Refuses such windows | Surges are not served for up to 15 minutes after an erasure (promise 35) |

So it can be mended only by a change to what surges mean, such as "the exact top among those who have not been erased". The fix that was undone would then do.

**Test.** `AlertsTest.surgesDoNotNameAnErasedNumber` in `engine`, which is expected to fail.
