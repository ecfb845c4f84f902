# Batches that could have been buffered are sometimes refused as an outage begins

One site had lost a node, and 12 s later another site lost power. Of the next minute's 2,400 batches of 20,000 records, 203 were refused with `falling_behind`, although there was room for them. Every refusal was explicit, and nothing was lost.

**Found by** `AdmissionTest.nothingIsRefusedThroughATakeoverAnOutageOrTheCatchingUp`, when a first form of [another fix](weighing-had-no-deadline.md) gave it a new course. That fix's final form leaves the course as it was, so the test passes again, but the bug is still there.
It is older than that fix: without it, one of twelve seeds had three refusals in the outage's first 5 s.

**Cause.** A batch's wait can end just before its node knows of the outage. Three of 36 seeds had refusals, and a trace showed the same first steps in each:

1. T stands still, so a lane reaches its backlog limit and holds new batches. They would be let in once the lost site counts as out of reach, after 4.5 s of silence.
2. A batch may usually wait for about 4.6 s. But `Lane.attempt` keeps back twice the time of the lane's last confirmation, up to 2 s. After a slow confirmation, a batch that came about 1.8 s into the outage had only 2.8 s.
3. That time ran out a moment before the node counted the site as missing, and the batch was refused with `falling_behind`.

If the `AdmissionController` learns of the outage at its next look, only a few batches are refused: three, with seed 4. Otherwise that one refusal makes it shed load, and a node that sheds believes in an outage only once T is stale. It then refuses for about 10 s: over 200 batches, with seeds 13 and 21.

**Still open.** No fix was tried. A producer that sends a refused batch again loses only time.

**Test.** `AdmissionTest.norWithAnyOtherTimingOfTheOutage` is expected to fail. It has not been seen on real processes.
