# A status just after a cut ends that client's local answers

**This bug is open.** A site is cut off again before it has caught up. If `tercet status` or Python's `status()` is asked there before the node has noticed, that client's questions fail with `watermark_behind` until the cut ends.

**Found by** a tester, on real processes. It came with [the fix that no answer is older than a status before it](clients-left-things-unsaid.md). We kept that fix, since a T that goes back is worse than a refusal.

**Cause.** Both ask for the T of local answers only if status already shows the cut. Otherwise they raise their floor to a T that the site has heard of, but not counted.

**What is left to try.** Always ask for the local T, or let status carry it. Nothing has been tried yet.

**Test.** `StatusWatermarkTest.aSiteThatIsCatchingUpCanStillAnswerLocallyAfterAStatus`, which is marked `@KnownBug`.
