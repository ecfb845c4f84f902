# A status just after a cut ended that client's local answers

A site was cut off again before it had caught up. If `tercet status` or Python's `status()` was asked there before the node had noticed, that client's questions failed with `watermark_behind` until the cut ended.

**Found by** a tester, on real processes. It came with [the fix that no answer is older than a status before it](clients-left-things-unsaid.md).

**Cause.** Both asked for the T of local answers only if status already showed the cut. Otherwise they raised their floor to a T that the site had heard of, but not counted.

**Fix.** They always ask for it, so they no longer have to guess whether a cut has begun.

**Test.** `StatusWatermarkTest.aSiteThatIsCatchingUpCanStillAnswerLocallyAfterAStatus`.

**Cost.** A status takes one more request. At a site that is catching up, it shows the T that the site has counted.
