# Short pauses that kept coming made a node refuse notes for ever

A node was short of CPU, and stalled for about a second every few seconds. Once any number had been erased, it refused every note, owner and list entry with "this node has been paused", for as long as the stalls went on. Nothing was lost.

**Found by** a code review, after edits of alerts had been refused on starved cores. It was shown on the simulated runtime, and the lasting refusal was not seen on real processes.

**Cause.** For 15 s after a pause, a node [refuses such requests if a number has been erased since the pause began](paused-node-listed-an-erased-number.md). Pauses that were less than 15 s apart counted as one, which began with the first of them, however long ago that was.

**Fix.** Each pause is remembered by itself (`Pauses`), until the node has run for 15 s since. A later pause puts that off only by its own length, so a request that waits through two pauses is still refused.
On real processes, with a pause of 1 s every 7 s, the refusals then ended within 15 s of the erasure.

**Test.** `AlertsTest.shortPausesThatKeepComingDoNotRefuseNotesForEver` in `engine`, and `GossipTest.aPauseIsRememberedUntilTheNodeHasRunForLongEnough`.

**Cost.** None. A node that stalls for 3 s or more still refuses [verdicts and owners](late-edit-undid-a-verdict.md) for the next 5 s, since it cannot tell a stall from a pause.
