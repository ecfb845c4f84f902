# Rings arrived up to 21 s stale

On cores that were over 95% busy, searches for rings took 5 to 14 s. They had begun at a T that was 6 to 11 s old, so five answers were over 15 s old when they arrived.

**Found by** the check of the promises, on real processes.

**Cause.** Each step of a search has a limit of its own. Together they come to more than 15 s, and none allows for the age that T already has.

**Fix.** An answer that would be stale on arrival, while T has moved on and is fresh, is refused with `429 too_costly`, as other questions are that cost too much just now.
The node keeps its 16 latest searches, and the refusal gives the `at` that fetches this one. A question with `at`, or at a T that is frozen or stale itself, is answered however long it takes.

**Test.** `AnswererTest.ringsThatHaveGoneStaleDuringTheSearchAreRefused` and `aSlowSearchIsAnsweredWhileTIsFrozen`.

**Cost.** The search is no faster. On so busy a cluster, an analyst gets a refusal where there was a late answer.
