# Nothing is answered after a restart that a site of one node misses

Five sites had one node each. All were killed just after an answer, and four came back on their own disks. They should have answered at the frozen T.
Instead the count got `503 site_unreachable`, with "tallies/1-0 is still catching up", for as long as the fifth stayed away. Nothing is lost, and answers are exact once it is back.

**Found by** a tester, on real processes. The simulated runtime shows it too, depending on the moment of the stop.

**Cause.** A tally that starts counts the last moments before T again, from the lanes' logs. The absent site's lane has only one other copy, at its partner.
That bookie has restarted, so it cannot vouch for where the log ends, and the lane is not taken over (`Tail.awaitEnd`, which logs "Only [...] know where ledger ... ends").

**Still open.** No fix has been tried. Taking the partner's word for the end could drop acknowledged batches, if its disk is an old one.
The tallies need only the epochs up to T, though, so a fix could feed them those from the partner's copy while the end is still unknown. Until then, start the missing node.

**Test.** `LanePromisesTest.answersComeAfterARestartThatASiteOfOneNodeMisses`, which is expected to fail.
