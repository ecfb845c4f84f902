# A new keeper of the tickets let in a second slow batch

A batch that took 11 s to count had just been acknowledged when the node that keeps [the tickets](slow-batch-in-every-lane.md) died. A second such batch got in at once, and T became 22 s old.

**Found by** reading, and then shown on the simulated runtime. It was not staged on real processes.

**Cause.** Tickets are only in their keeper's memory, and an empty backlog takes a batch of any size. The rule that looks at the lanes instead applies only once T is 7.5 s old.

**Fix.** For 15 s after a node has become the keeper, or has been paused, its empty backlog no longer admits a slow batch while counting has stood still for 1 s and the lanes hold over half as many records as it has. A keeper that has just started cannot know what they hold, so it waits until T has passed their first reports.

A first version ended these waits once T was late, since the older rule then takes over. But a batch that was already waiting at the keeper had passed that rule, and got in at just that moment.

A second version applied the rule to every keeper, new or not. On four overloaded cores `OverloadTest` then saved no batch of a million records at all, against two without the rule. Each was one run.
That test passes on the nine cores that it uses in `bin/test`. On four cores of a busy machine it still failed with the final rule, since one site [acknowledged nothing](large-batches-as-an-outage-begins.md) for 19.9 s.
With the tickets as they were before this fix and [that of the turns](refused-site-kept-the-turn.md), it failed there in three runs of three, with gaps of 35 to 49 s, and T up to 48 s old.

**Cost.** Under load, a slow batch can be refused in the 15 s after the keeper has changed, where one used to get in. Until a speed has been shown, every batch of over 100,000 records is taken for slow.

**Test.** `UnweighedBatchesTest.aNewKeeperLetsNoSlowBatchInBehindOneThatItDoesNotKnow`, with a keeper that stays away and one that restarts. It fails without the fix.
