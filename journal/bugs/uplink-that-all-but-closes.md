# T is stale, or stands still, if a busy site's links all but close

A lane took 40 Mbit/s in batches of 100 kB, and all its site's links fell to 1 Mbit/s. T was 17 s old before it recovered. No answer was wrong.

**Found by** a developer, on the simulated runtime, while mending [the milder case](small-batches-on-a-narrowing-uplink.md). It was not tried on real processes.

**Cause.** A lane cannot notice a narrower link in less than a round trip, and it waits for two and 100 ms. What it has stamped meanwhile must cross the link to its partner, and then reach the other sites over links that are as narrow.

**Still open.** We tried withdrawing small batches too, once 192 kB were in flight, [as is done with large ones](uplink-that-has-just-narrowed.md). In this case T then became 24 to 30 s old.
Bytes that have been sent stay in the link's queue, and a withdrawn batch is sent again on top of them.

We also measured what a quicker gate could do, by stopping the test's load at a set time after the links had narrowed. T's worst age was 8.5 s if it stopped after one round trip of 40 ms, and 21.7 s after two.
So a lane would have to stop whenever one confirmation is a round trip late, and between more distant sites even that would be too late.

**At 0.5 Mbit/s it did not recover.** The test had looked only at the first 25 s. Run on without any load, T stood at the moment of the narrowing for 42 minutes, and was fresh 1.4 s after the links had returned.
Only twelve batches were missing, which take 20 s on such a link. One other site had them after about 20 minutes, and the third never. The lane called itself redundant meanwhile, and in the end named no laggard.
Readers kept changing to routes that were as narrow, and lost what was in flight each time. They [now stay](../narrow-sites.md#no-way-round), and T moves on.

**Test.** `NarrowUplinkTest.aLinkThatNarrowsToAnEightiethOfItsTrafficLeavesTFresh` is expected to fail. `onceItsLoadHasEndedTheWatermarkMovesOnThoughItStaysNarrow` passes.
