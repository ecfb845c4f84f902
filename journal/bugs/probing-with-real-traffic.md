# A link that stayed starved made T late again and again

At full rate on separate machines, a starved link gave a spike of 4 to 12 s about every 25 s. Feeds and logs avoided a bad link for a fixed time, and
then simply used it again. So the test of the link was real traffic, and T waited until that had failed once more. The tests allowed it: they asked only that T stay within 15 s.

Now a link is avoided until [a probe of filler](../link-health.md#how-to-probe) shows that it could carry the traffic.
`FeedsTest.aStarvedLinkIsProbedWithoutDelayingTheFeedAndIsUsedAgainOnceRepaired` demands less than half a second of lag through three minutes of starvation. It fails on the old code.

One run at `a7cf33e`, with 2M records/s, CUBIC and 0.1% loss. The link between Singapore and its partner was cut to 2 Mbit/s at second 41, and repaired at second 161:

| Seconds | What happened | Slowest record, until it was in an answer |
|---|---|--:|
| 41 to 70 | The lane changed partner, and feeds took detours. T was at most 6.3 s old, but 42,847 attempts were refused before the backlog was gone. | **26.7 s** |
| 71 to 222 | Four probes failed. | 1.8 s |
| 223 to 229 | A probe had got through, and traffic returned, to connections that had gone cold. | 3.1 s |

So the probes no longer show. The fault's beginning is still costly at this rate, and traffic returned only a minute after the repair.
