# One open watch ended everybody's local answers when links flapped

**Found by** a tester, on real processes, who attacked [the fix for flapping links](flapping-links-end-local-answers.md).

**Cause.** That fix had an exception: a local question whose `min_watermark` was well ahead of the returning site was answered at T. Local answers never go back, so the node was then bound to an epoch that its site had no tally for. A watch, or one of our clients, asks just such a question as the second cut begins, when it falls back to local answers and the node does not yet know that it is cut off.

**Fix.** The exception is gone. Such a question waits for the site, or gets `503 watermark_behind`.

**What failed.** The exception was itself our second attempt. We had added it so that a client which is ahead would not wait, and had taken the harm for rare.

**Test.** `HealedCutTest.aSiteThatIsCutOffAgainBeforeItHasCaughtUpGivesLocalAnswers`, with a client that has seen T.

**Cost.** A client that insists on `consistency=local`, and has seen T elsewhere, gets no answer at a returning site until that has caught up. A default question is answered at once.
