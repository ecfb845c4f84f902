# One analyst's searches looked like a lost site to everybody

**Found by** sending 500 `/v1/rings` at once with one token, each with its own window. On three sites that were all up, 421 got `503 site_unreachable`,
and so did another analyst, after 8.7 s.

**Cause.** A slice queues at most 64 questions, and every failure of a remote call was reported as `site_unreachable`. Searches shared the quota of cheap look-ups, which allows
one token 1,024 at a time.

**Fix.** A full queue, or a timeout at a node that is still heard from, is `503 overloaded` (`AnswererTest`). An analyst's token runs four searches at a time at each node, and its others wait
in front of the cluster (`AnswersTest`). They wait rather than fail at once, because the console sends many listings together to draw one ring.
In the same attack no reply is `site_unreachable`, and the other analyst's rings take 0.5 to 0.6 s. With the 500 spread over all six nodes they take 0.4 to 0.8 s.

**Of the same kind,** found by reading: one token could hold 512 watches of 1,000 subscribers each, all looked up at every advance of T, and could have the status worked out without limit.
Large watches now count as several, and only operators get a new status for each request.
