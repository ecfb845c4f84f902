# Under retention, T crosses a long stop slowly

A cluster is restored from a backup that is hours old, or starts after a stop as long. With retention on, T takes minutes or hours to become fresh. Nothing is lost or wrong.

**Found by** a restore with a window of one day, whose nodes got 0.7 of a core. T advanced at 4.4 times real time.

**Cause.** The sweep has a step at fixed epochs, and leaders take each one, even if no edge is due. A step costs two rounds of messages and a report to every reader, however small the graph is.
Windows of up to about five days have a step every 500 ms, which is 172,800 for each day of the stop. A window of 30 days has about a fifth as many.

We first suspected that T was waiting for the surveys that pace expiry. But the profile of a restored node showed its leaders taking steps, and the rest of its time spread over feeds and calls.
So the speed depends on the processors. Three nodes with 197,000 edges, on three cores that another cluster shared, advanced at 35 times real time at first, and later at 65. They crossed 4.2 hours in under five minutes.

**Fix, in part.** When a step finds nothing in an epoch without records, each part of the duty tries the coming steps by itself, which takes no message. The parts then agree in one round on the last epoch before any edge is due, and skip the steps until then. No edge leaves at another epoch than before.

This *lull* is kept in the agenda's rows, so a leader that starts or rewinds in the middle of one takes the same rounds. It is never longer than the window, so no later record can make an edge due within it. A new era ends it, and so does a step of a transfer. A look covers 64 steps at first, and up to 1,024 or 262,144 edges.

That left a graph in which most steps find edges no faster, since T may be published at any epoch, and must be exact there.

**Fix of the rest.** From format 11 on, expiry [pauses](../one-reading.md#a-pause) if the way would take over 100 s. Answers for the time of the stop then count edges that are beyond their window, by a published rule. A pause needs two free eras, and without them T crosses the stop as before.

**Test.** `LongStopTest.alsoUnderRetention` crosses 12 hours within 30 s, where it had crossed 20 minutes. `AgesTest.lullsSaveStepsAndChangeNoDeparture` and `aNewEraEndsALull` check the rule for lulls, and `LongStopTest.alsoIfEdgesFallDueAllTheWay` the pause.

**Cost.** A lull needs format 10. An idle cluster logs two small rows for each lull. A step without records that finds nothing takes one more round, which is wasted if the next step finds an edge.
