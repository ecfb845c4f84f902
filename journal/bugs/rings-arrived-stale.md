# Rings arrived up to 21 s stale

On cores that were over 95% busy, searches for rings took 5 to 14 s. They had begun at a T that was 6 to 11 s old, so five answers were over 15 s old when they arrived. Another took only 2.6 s, but began just as T was catching up.

**Found by** the check of the promises, on real processes.

**Cause.** Each step of a search has a limit of its own. Together they come to more than 15 s, and none allows for the age that T already has.

**Fix.** A node does not send an answer that would be stale on arrival, while T has moved on and is fresh. That holds for rings, surges and the first page of a listing.
It searches again if it has used less than 5 s. Otherwise it says `429 too_costly`, with the `at` that fetches the answer as it was. A look-up of subscribers or of a history is simply made once more.
A question with `at`, or at a T that is frozen or stale itself, is answered however long it takes.

**Test.** `AnswererTest.ringsThatHaveGoneStaleDuringTheSearchAreRefused`, `aQuickSearchThatTOvertakesIsMadeAgain` and `aSlowSearchIsAnsweredWhileTIsFrozen`.

**Cost.** The search is no faster. On so busy a cluster, an analyst gets a refusal where there was a late answer.
