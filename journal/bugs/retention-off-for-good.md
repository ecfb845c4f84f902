# Retention cannot be turned on again once all seven slots are taken

An operator [turns retention off](retention-could-not-be-turned-off.md) while edges may be left from seven settings. It can then be on again only in a restored cluster. The cluster's own changes of pace can take six of the seven. Nothing is lost or wrong.

**Found by** a reviewer, in the manual.

**Cause.** An age names one of seven slots, and ages stay while retention is off. An age that is left in a reused slot would be taken for one of the new era.

**Fix.** A command that turns retention on without a free slot now publishes an era in which it stays off, but which has a pace. In that era's one sweep, each edge loses its age where it would otherwise be judged. That is a logged change like any new age, so replicas follow it, and no answer changes. The command fails, and says when the sweep ends. Once T has passed that, all slots are free, and the same command succeeds.

| Not chosen | Why |
|---|---|
| Reuse a slot, and count no edge as last seen before retention was turned on | An old age comes round every 36 periods, so its edge could stay for a second window |
| Clear the ages as soon as retention is off | An operator turns it off in an emergency, and may never want it again |

**Test.** `LeapTest.retentionCanBeTurnedOnAgainAfterThat`, which restarts all nodes as the sweep begins. Without the clearing, edges leave early in it. On three real nodes with 60,000 edges, retention was on again after 20 s, and every edge left within its slack. So it did when a node was killed during the sweep, and a backup from then restored whole.

**Cost.** It needs format 10, and the command must be given twice. The sweep logs a change for every edge that has an age. It is paced as if the edges were leaving, and so takes up to three times as long as they took to count.
