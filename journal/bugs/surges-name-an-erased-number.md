# Surges name an erased number for up to 15 minutes

21 s after its erasure a number had no contacts, and `/v1/surges` still listed it with the 36 triangles that it had closed. [forgetting.md](../../docs/forgetting.md#erasure) and the command both say so.

**Found by** a review of the documents, and then shown on real processes.

**Cause.** Surges are the exact top by triangles closed in the window, and no departure undoes a closing.

**Still open.** A fix was built, and it worked on real processes and in the simulation. The credits of an erasure's last step named the number, and each window then counted only what it had closed since.
It was undone, because surges are promised to be the exact top by triangles closed, which departures do not offset. No answer can be both that and silent about the number. It ends by itself once the window has passed the erasure.

**Test.** `AlertsTest.surgesDoNotNameAnErasedNumber` in `engine`, which is expected to fail.
