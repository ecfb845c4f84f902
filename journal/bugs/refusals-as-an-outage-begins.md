# Batches that could have been buffered were sometimes refused as an outage begins

One site had lost a node, and 12 s later another site lost power. Of the next minute's 2,400 batches of 20,000 records, 203 were refused with `falling_behind`, although there was room for them. Every refusal was explicit, and nothing was lost.

**Found by** `AdmissionTest.nothingIsRefusedThroughATakeoverAnOutageOrTheCatchingUp`, when a first form of [another fix](weighing-had-no-deadline.md) gave it a new course. That fix's final form left the course as it was, so the test passed again, but the bug was still there.
It is older than that fix: without it, one of twelve seeds had three refusals in the outage's first 5 s.

**Cause.** A batch's wait can end just before its node knows of the outage. Three of 36 seeds had refusals, and a trace showed the same first steps in each:

1. T stands still, so a lane reaches its backlog limit and holds new batches. They would be let in once the lost site counts as out of reach, after 4.5 s of silence.
2. A batch may usually wait for about 4.6 s. But `Lane.attempt` keeps back twice the time of the lane's last confirmation, up to 2 s. After a slow confirmation, a batch that came about 1.8 s into the outage had only 2.8 s.
3. That time ran out a moment before the node counted the site as missing, and the batch was refused with `falling_behind`.

If the `AdmissionController` learns of the outage at its next look, only a few batches are refused: three, with seed 4. Otherwise that one refusal makes it shed load, and a node that sheds believes in an outage only once T is stale. It then refuses for about 10 s: over 200 batches, with seeds 13 and 21.

**Fix.** The time that is kept back was fixed when the batch arrived. It is now worked out again when the wait would end. The log has usually confirmed many seals promptly by then, so the batch waits for the full 4.6 s.

**Cost.** A refusal after a slow confirmation can come up to 2 s later, still within 5 s. A log that stays slow still shortens the wait, since the batch would otherwise end in doubt.

**Test.** `AdmissionTest.norWithAnyOtherTimingOfTheOutage`, with 150 seeds. It has not been seen on real processes.
