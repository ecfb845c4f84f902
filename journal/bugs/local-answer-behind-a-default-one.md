# A local answer could be older than the default one before it

While a site caught up after an outage, one of its nodes gave a default answer, and then a local one at an earlier T. The step back was up to 25 s. A later tester saw one of 8.5 s during a flood, with no site out. Both were exact, and a client that sends `min_watermark`, as ours do, never saw it.

**Found by** a tester, on real processes. It came with [the fix for flapping links](flapping-links-end-local-answers.md).

**Cause.** Default answers are at T, which has leapt ahead of the site. Local ones go no further than the site's tallies, so that they can go on if the links fail again.

**Options.** Once a node has given that default answer and is cut off again, it can only go back or refuse. We first left the bug open, since we looked only at cures that treat all clients alike.

| Cure | What it breaks |
|---|---|
| A default answer binds all of the node's local ones. | One analyst's question ends everybody's local answers in the next cut (33). |
| Local questions wait for the site. | Call screening gets no answers for as long as the site catches up (35). |
| Default questions wait for the site. | The site goes over 15 s without a default answer (32). |
| T waits for the site. | T is stale everywhere, and behind narrow links for over 5 minutes (31). |
| `consistency=local` needs `min_watermark`. | Every program that asks for local answers. |
| Answer just that token at T, from other sites. | The node's next local answer, to another token, goes back (27). |

**Fix.** A node keeps a floor for each token, which is its last default answer there (`http.Floors`). A local question waits for it as for `min_watermark`, and binds nobody else. Watches count too. The floors are not saved, since a node that starts gives no local answer below the T that it reads through the quorum.

**Cost.** A token that asks both kinds gets `503 watermark_behind` for local questions until its site has caught up, and throughout a second cut that comes before then. Our clients did that to themselves already. On a node without secrets, everybody has the same token.

**Tests.** `FloorsTest`. The checker's `LOCAL_WATERMARK_NEVER_GOES_BACK` now also holds a node's local answers against its default ones.
