# Batches that could have been buffered are sometimes refused as an outage begins

One site had lost a node, and 12 s later another site lost power. Of the next minute's 2,400 batches of 20,000 records, 203 were refused with `falling_behind`, although there was room for them. Every refusal was explicit, and nothing was lost.

**Found by** `AdmissionTest.nothingIsRefusedThroughATakeoverAnOutageOrTheCatchingUp`, when a first form of [another fix](weighing-had-no-deadline.md) gave it a new course. That fix's final form leaves the course as it was, so the test passes again, but the bug is still there.
It is older than that fix: without it, one of twelve seeds had three refusals in the outage's first 5 s.

**Cause.** It was not traced. By the code, one early refusal is enough to make a node shed load, and a node that sheds believes in an outage only once T is stale.

**Still open.** No fix was tried. A producer that sends a refused batch again loses only time.

**Test.** `AdmissionTest.norWithAnyOtherTimingOfTheOutage` is expected to fail. It has not been seen on real processes.
