# Under retention, T crosses a long stop slowly

A cluster is restored from a backup that is hours old, or starts after a stop as long. With retention on, T takes minutes or hours to become fresh. Nothing is lost or wrong.

**Found by** a restore with a window of one day, whose nodes got 0.7 of a core. T advanced at 4.4 times real time.

**Cause.** The sweep has a step at fixed epochs, and leaders take each one, even if no edge is due. A step costs two rounds of messages and a report to every reader, however small the graph is.
Windows of up to about five days have a step every 500 ms, which is 172,800 for each day of the stop. A window of 30 days has about a fifth as many.

We first suspected that T was waiting for the surveys that pace expiry. But the profile of a restored node showed its leaders taking steps, and the rest of its time spread over feeds and calls.
So the speed depends on the processors. Three nodes with 197,000 edges, on three cores that another cluster shared, advanced at 35 times real time at first, and later at 65. They crossed 4.2 hours in under five minutes.

**Still open.** Nothing was built, because neither cure is small.

- Fewer steps would change when each edge leaves. The stored ages name visits of that timetable, so it would take a new kind of era.
- Leaders could agree on the next epoch in which any of them has an edge due, and leap to it. That needs a new round, which must give the same messages wherever a leader starts. It would not help a large graph, in which every step finds edges.

**Test.** `LongStopTest.alsoUnderRetention` is expected to fail: 30 s after a stop of 12 hours, T has crossed 20 minutes. Without retention it is fresh by then.
