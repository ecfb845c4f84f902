# A local answer can be older than the default one before it

**This bug is open.** While a site catches up after an outage, one of its nodes gives a default answer, and then a local one at an earlier T. The step back was up to 25 s. A later tester saw one of 8.5 s during a flood, with no site out. Both are exact, and a client that sends `min_watermark`, as ours do, never sees it.

**Found by** a tester, on real processes. It came with [the fix for flapping links](flapping-links-end-local-answers.md).

**Cause.** Default answers are at T, which has leapt ahead of the site. Local ones go no further than the site's tallies, so that they can go on if the links fail again.

**Why it is not fixed.** Once a node has given that default answer and is cut off again, it can only go back or refuse. So each cure breaks another promise.

| Cure | What it breaks |
|---|---|
| A default answer binds the node's local ones, as in the last release. | One analyst's question ends everybody's local answers in the next cut (33). |
| Local questions wait for the site. | Call screening gets no answers for as long as the site catches up (35). |
| Default questions wait for the site. | The site goes over 15 s without a default answer (32). |
| T waits for the site. | T is stale everywhere, and behind narrow links for over 5 minutes (31). |

We kept the fix, since promises 26 and 27 each order only one kind of answer, and a client that asks several nodes must send `min_watermark` anyway.

**Test.** `HealedCutTest.aLocalAnswerIsAsNewAsTheDefaultOneBeforeIt`, which is marked `@KnownBug`.
