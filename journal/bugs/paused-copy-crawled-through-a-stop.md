# After a stop during a change of plan, T crawled

**Found by** a tester, on real processes. Triples were being moved, the sites were shut down a few seconds apart, and all were started a day later. T gained a minute or two each second: after 306 s it was still 13.5 hours old, on an idle cluster of 600,000 edges. Without the change of plan it was fresh after 18 s.

**Cause.** The first site's stop made T late, so the copy paused. A paused copy [still takes an empty step every half second](../bounded-heap.md#a-hub-that-is-copied), to catch rows that have just become hubs. After the start the horizon leapt to the present under those rules, which settled 172,800 steps for the day, each with its rounds and a wait for another site. A copy that had not paused would have put the whole rest of its sweep into the gap, at no pace.

**Options.**

| Option | Why not, or why |
|---|---|
| Take a paused step only after an epoch with records | The gaining duty cannot know when the source had records, so its leaders would have to follow the source's feed. It also changes what an epoch computes, and does nothing for a copy that had not paused |
| Begin the sweep again from its first place, where a pause has no steps | It throws hours of copying away |
| **Let the horizon wait, and put the next step off to the present** | Chosen. A transfer already names the epoch of its first step, so builds of every live format compute the same |

**Fix.** The horizon does not cross a gap of over 100 s that has steps in it (`TransferRest`). The `Reassigner` first publishes the transfer as paused, with its next step in the present. It is paused so that no stretch of the sweep could be skipped, even if an older build moved the horizon meanwhile.
The tester's scene was then fresh at the first look after the clocks agreed, 37 s after the start, on busy cores.

**What it costs.** T waits for one more write to the registry after such a stop. A row that becomes a hub in the gap grows until the gap's end before it is copied. Only records that were taken without a quorum can lie there.

**Held by** `ReassignTest.tCrossesALongStopAtOnceThoughACopyWasPausedMidway`. The old code left T 11.8 of the 12 hours old.
