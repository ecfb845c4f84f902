# Retention cannot be turned on again once all seven slots are taken

An operator [turns retention off](retention-could-not-be-turned-off.md) while edges may be left from seven settings. It can then be on again only in a restored cluster. The cluster's own changes of pace can take six of the seven. Nothing is lost or wrong.

**Found by** a reviewer, in the manual.

**Cause.** An age names one of seven slots, and ages stay while retention is off. An age that is left in a reused slot would be taken for one of the new era.

**Still open.** No fix has been built. These were weighed by reading.

- Counting no edge as last seen before retention was turned on would keep edges from leaving early. But an old age comes round every 36 periods, so its edge could stay for a second window, at a time that no recount could work out.
- A sweep could clear all ages before the new era begins. That is right, but it logs a change for every edge, and so needs a pace and a stage of its own in the rules.

**Test.** `LeapTest.retentionCanBeTurnedOnAgainAfterThat` is expected to fail.
