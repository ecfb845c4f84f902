# One large batch on a narrow uplink stalled T at every site

A site's links carried 2 Mbit/s, and one valid batch of a million records arrived there. It ended in doubt, and T was 46 s old.

**Found by** a tester, on real processes.

**Cause.** A lane asked only whether its log had any room, and not whether this batch would fit. Once stamped, the batch had to cross the link before the lane could seal again.

**Fix.** A batch is stamped only if the link to the partner has shown, within the last 10 s, that it can carry it in 3 s. Confirmed batches show that. An idle lane sends filler first, which grows only as the link proves fast.
Otherwise the batch is refused with `buffers_full`, and the size that would fit.

**Later,** a link that narrowed within 10 s of having been measured [still got one large batch](uplink-that-has-just-narrowed.md).

**Test.** `NarrowUplinkTest`.

**Cost.** On a lane that has been quiet, a batch of over 192 kB waits for one to three more round trips. The filler can be about as large as the batch.
