# Surges name an erased number for up to 15 minutes

21 s after its erasure a number had no contacts, and `/v1/surges` still listed it with the 36 triangles that it had closed. [forgetting.md](../../docs/forgetting.md#erasure) and the command both say so.

**Found by** a review of the documents, and then shown on real processes.

**Cause.** Surges are the exact top by triangles closed in the window, and no departure undoes a closing.

**Still open.** Nothing was built. Leaving out a number that was erased after its last closing changes what a surge is, and with it every recount that checks one. It ends by itself once the window has passed the erasure.

**Test.** `AlertsTest.surgesDoNotNameAnErasedNumber` in `engine`, which is expected to fail.
